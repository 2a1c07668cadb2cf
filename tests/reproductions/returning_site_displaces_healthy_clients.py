"""The backlog of a site that returns costs the clients of a healthy site their payments.

Input:    `tideline bench payments --fault site-rejoin` at 70,000 a second. Oregon's node, which takes over
          Virginia's shards, has one worker on one core, so that this rate loads it as 250,000 a second load a
          full-size node. With --control there is no fault.
Expected: the clients of the four healthy sites abandon no request (docs/admission.md, "The fair queue").
Got:      Oregon's clients abandon requests, which are refused as worker_queue.
"""

import contextlib
import json
import os
from pathlib import Path

from harness import IS_CONTROL, SITES, Cluster, SetupError, exit_with_verdict

FAULT_FLAGS = [] if IS_CONTROL else ["--fault", "site-rejoin", "--fault-duration", "15"]
CORES = sorted(os.sched_getaffinity(0))

if len(CORES) < 8:
    raise SetupError(f"the load needs 8 cores, and {len(CORES)} are available")
with Cluster(round_trip_scale=1, frontends=1) as cluster:
    for thread in Path(f"/proc/{cluster.get_pid('oregon-1')}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), CORES[-1:])
    result_path = cluster.directory / "result.json"
    cluster.require_command(
        "bench",
        "payments",
        "--rate",
        "70000",
        "--accounts",
        "200000",
        "--duration",
        "26",
        "--json",
        str(result_path),
        *FAULT_FLAGS,
    )
    result = json.loads(result_path.read_text())
if FAULT_FLAGS and result["others"]["excess_before_fault_ms"]["p99"] == "infinite":
    raise SetupError("the cluster is overloaded before the fault")
abandoned_counts = {site: result["client_sites"][site]["counts"]["abandoned"] for site in SITES[1:]}
if any(abandoned_counts[site] for site in SITES[2:]):
    raise SetupError(
        f"the machine is overloaded, since sites that took over no shard abandoned {abandoned_counts}"
    )
exit_with_verdict(
    abandoned_counts["oregon"] > 0,
    (
        f"requests abandoned at the healthy sites: {abandoned_counts}; "
        f"failed sends: {result['failed_sends_by_cause']}"
    ),
)
