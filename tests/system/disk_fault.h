// Disk faults inside a real server process. The library in preload/ replaces write, pwrite, pread and
// statvfs. While the fault directory has a file named after the process id, its first byte selects the fault.
#pragma once

namespace tideline {

constexpr char kDiskFaultDirectoryVariable[] = "TIDELINE_TEST_DISK_FAULT_DIRECTORY";

enum class DiskFault : char {
  kNone = 0,
  // Every write to a data file fails with ENOSPC.
  kFull = 'f',
  // The file system reports 256 MiB of 100 GiB as free, and writes succeed.
  kLowSpace = 'l',
  // The next write to the log is damaged in this way, and the process is killed before it can sync.
  kTruncatedWrite = 't',
  kZeroedWrite = 'z',
  kMissingStart = 'm',
  // Every read of a table blocks until the fault ends.
  kBlockedTableReads = 'r',
};

}  // namespace tideline
