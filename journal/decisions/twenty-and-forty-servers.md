# The target on 20 servers, and the headroom on 40

## Questions

One machine of 32 cores saturates near 1,285,000 payments a second with 40 million accounts, and it was
[overloaded by 20 nodes](scale-out.md#sending-to-the-origins-node) at 150,000/s. So it cannot answer these:

1. Do 20 servers of 8 cores confirm every arrival at 1,000,000/s, with 200 million accounts and TLS, while one server and then one site is lost?
   Epochs that are never held and clients that route to the origin's node have not run on separate machines. This needs 20 servers and five generator machines.
2. What limits those servers at higher rates, and do 40 confirm 6,000,000/s? The 40 are needed only after the limit of the 20 is known.
3. The first run cost 45 us per transaction and 20,000 UDP sends per server and second. Does a shortest tick that grows with the node count lower the CPU time without raising the
   excess? The answer depends on the cost of a datagram and a wake-up on separate machines, so it needs the 20 servers again, with fewer accounts.
4. With the final code: does the target still hold, what do 40 servers sustain, and what do five? This needs 40 servers and, at 8.5 us per transaction in the generators,
   15 generator machines for the trials of the 40 only.
