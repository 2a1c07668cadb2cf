# Controlling the processes of a local cluster

## Problem

`cluster up` returns while its processes keep running. Later commands, the benchmark and the fault runs must find and
signal exactly those processes: after `kill -9` of some or all, after a reboot, and when the directory was copied. A
temporary cluster must vanish with its owner, and many clusters run side by side in the tests.

The options below were reasoned about, not measured, since none is on a critical path.

## Finding processes

| Option | Verdict |
|---|---|
| A supervisor process with a control socket | It can be killed too, so the recovery below would be needed anyway. |
| A pid file with the start time and the boot id | Safe against pid reuse, but `down` in a copied directory would stop the original's processes. |
| **A lock on the pid file, inherited by the process** | Chosen. The kernel releases it at exit, and a copy of the file has no lock. Signals go through a pidfd that is opened while the lock is held. |

The child writes its own pid, through a one-line shell prelude. If the parent wrote it, a parent killed between the
spawn and the write would leave a process that nothing can find. `posix_spawn` avoids copying the page tables of a
large benchmark process while it measures latency.

## Ending a temporary cluster

`PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and fault injection restarts nodes from short-lived threads.
It also cannot delete the data. A signal handler misses SIGKILL. Instead a watchdog reads a pipe whose only writer is
the owner, and at end of file it kills the processes and deletes the directory. One path covers Ctrl-C, crashes and
SIGKILL; the cost is that the clean-up ends shortly after the owner, not before.

## Ports

Ports from `bind(0)` lie in the ephemeral range, so an outgoing connection can take the port of a killed node before
it restarts. Independent random ports below that range still let a second cluster take them. Each node therefore gets
an aligned block of four, one of which the emulator holds for as long as the cluster runs, so the probe of any other
cluster fails on the whole block.
