# An archiver refuses its old spool, and blames the archive

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a change of the key it exited with "the archive's object "cluster" is encrypted with another key", although the archive was new.

**Cause.** The spool has the format of an archive, with its own object `cluster`.

**Fix.** A spool without log is reset when the URL, the key or the cluster changes. One with log of another key or cluster is refused with its path and the two remedies.

**Test.** `SpoolTest.WithoutLogItServesAnotherKeyOrCluster`, `WithLogItRefusesAnotherKeyOrClusterAndNamesItself`.

**Cost.** None.
