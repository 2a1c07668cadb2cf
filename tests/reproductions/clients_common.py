"""Shared code of the reproductions of the client libraries."""

import sys


IS_CONTROL = "--control" in sys.argv
