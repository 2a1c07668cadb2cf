# Where the time goes

## Questions

1. One machine of 32 cores at its capacity: which phases make up the excess of a request, and which components use the CPU?
2. Twenty servers miss their latency target while no process uses half of its cores. What do the typical and the slowest requests wait for, at 1,000,000/s on
   200 million accounts with TLS? One machine cannot answer that: it saturates near this rate with five nodes. It needs 20 servers and a generator machine at each of five sites.
