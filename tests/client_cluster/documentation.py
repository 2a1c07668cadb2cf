"""The named code blocks of the manual."""

import re

from local_cluster import SOURCE_DIRECTORY

BLOCKS: dict[str, str] = {
    name: text
    for page in (SOURCE_DIRECTORY / "README.md", *(SOURCE_DIRECTORY / "docs").rglob("*.md"))
    for name, text in re.findall(r"^```\w+ name=(\S+)\n(.*?)^```", page.read_text(), re.M | re.S)
}
