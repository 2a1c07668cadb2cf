"""The named code blocks of the pages about the API."""

import re

from local_cluster import SOURCE_DIRECTORY

BLOCKS: dict[str, str] = {
    name: text
    for page in ("api.md", "clients.md", "expressions.md", "snapshot-reads.md")
    for name, text in re.findall(
        r"^```\w+ name=(\S+)\n(.*?)^```", (SOURCE_DIRECTORY / "docs" / page).read_text(), re.M | re.S
    )
}
