"""scripts/check_definitions.py reports the types that two files define under one qualified name."""

import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts" / "check_definitions.py"
FIRST_SOURCE = "namespace app {\n\nstruct Load {\n  int count;\n};\n\n}  // namespace app\n"


@pytest.mark.parametrize(
    "body, has_conflict",
    [
        ("class Load final : public Base {};", True),
        ("struct alignas(64) Load {};", True),
        ("enum class Load : uint8_t { kLow };", True),
        ("namespace v1 {\nclass Request;\n}\nstruct Load {};", True),
        ("struct Load;", False),
        ("struct LoadReport {};", False),
        ("struct Node {\n  struct Load {};\n};", False),
        ("namespace {\n\nstruct Load {};\n\n}  // namespace", False),
        ("namespace admin {\n\nstruct Load {};\n\n}  // namespace admin", False),
    ],
)
def test_reports_only_second_definitions(tmp_path, body, has_conflict):
    (tmp_path / "first.h").write_text(FIRST_SOURCE)
    (tmp_path / "second.cc").write_text(f"namespace app {{\n\n{body}\n\n}}  // namespace app\n")
    result = subprocess.run(
        [sys.executable, SCRIPT, "first.h", "second.cc"], cwd=tmp_path, capture_output=True, text=True
    )
    expected = (1, "app::Load is defined in first.h and second.cc\n") if has_conflict else (0, "")
    assert (result.returncode, result.stderr) == expected
