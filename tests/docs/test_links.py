"""Checks the relative links of the README, the changelog, the manual and the modules' READMEs."""

import re
import subprocess
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
CONTENTS_PAGE = SOURCE_DIRECTORY / "docs" / "README.md"
MANUAL_PAGES = sorted(CONTENTS_PAGE.parent.rglob("*.md"))
OTHER_PAGE_PATTERNS = ("*.md", "src/**/README.md", "tests/README.md")
OTHER_PAGES = sorted(page for pattern in OTHER_PAGE_PATTERNS for page in SOURCE_DIRECTORY.glob(pattern))
ALL_PAGES = [*OTHER_PAGES, *MANUAL_PAGES]


def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page):
    """Returns the anchors that GitHub generates for the headings of `page`."""
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.M)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page):
    """Returns the target path and the anchor of each relative link in `page`."""
    links = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def find_broken_links(page):
    return [
        f"{target.name}#{anchor}"
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]


@pytest.mark.parametrize("page", ALL_PAGES, ids=lambda page: str(page.relative_to(SOURCE_DIRECTORY)))
def test_links_resolve(page):
    assert find_broken_links(page) == []


def test_links_of_the_installed_manual_resolve(tmp_path):
    script = SOURCE_DIRECTORY / "packaging/install_manual.cmake"
    subprocess.run(["cmake", f"-DDOCUMENTATION_DIRECTORY={tmp_path}", "-P", script], check=True)
    for page in [SOURCE_DIRECTORY / "README.md", SOURCE_DIRECTORY / "CHANGELOG.md", *MANUAL_PAGES]:
        assert find_broken_links(tmp_path / page.relative_to(SOURCE_DIRECTORY)) == [], page


def test_missing_files_and_anchors_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `title`\n```\n# comment\n```\n[a](#a-title) [b](#comment) [c](absent.md)\n")
    assert find_broken_links(page) == ["page.md#comment", "absent.md#"]


def test_contents_list_every_page():
    listed_pages = {CONTENTS_PAGE, *(target for target, _ in list_links(CONTENTS_PAGE))}
    assert [page for page in MANUAL_PAGES if page not in listed_pages] == []
