# Bug 40, in part: free space was measured on one volume only

**Found by** an independent tester (a model) of assumptions about Linux.

**Symptom.** With a volume at `data/`, nodes exited with ENOSPC instead of refusing writes, and reported the free space of the parent.

**Cause.** The monitor measured only `data_directory`, which then holds two small files.

**Fix.** `DataVolumes` finds the file systems of the data directory, of `data/`, of the log and of each shard. The one that is shortest of
space decides, and is the one that the status and the metrics describe. `status` also warns of it. Each volume with data must have
the whole reserve, up to half of its size; dividing the reserve would admit more writes, but needs the storage's accounts by volume.

**Test.** `DataVolumesTest.MeasuresTheVolumeOfEveryDirectory`.

**Cost.** One `statvfs` per volume, ten times a second.
