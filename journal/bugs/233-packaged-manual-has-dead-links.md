# 233b: The package's manual has dead links

**Found by** an independent tester (a model): over 30, including all examples and `.proto` files.

**Cause.** The package had `docs`, but not the files of the source tree that it links to.

**Fix.** `packaging/install_manual.cmake` reads the links, and installs their targets at the same relative paths. Links inside those targets are not followed.

**Test.** `test_links_of_the_installed_manual_resolve`.

**Cost.** About 2 MB before compression, mostly the journal.
