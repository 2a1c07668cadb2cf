# Slow servers and a lost site among many servers

## Questions for separate machines

One machine cannot run 20 servers at 1,000,000/s, and has no steal time that differs by server. So these need 20 servers and five generator machines:

1. How long does a server stay slow, can it tell that from its own timers?
2. What do the slowest requests wait for when a site is lost?
3. With the changes below, against 356132f5 on the same machines: what remains of the largest excess when a site is lost, and how soon is a server that is paused for half of the time off the path?
