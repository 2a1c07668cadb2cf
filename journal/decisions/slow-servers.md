# Slow servers and a lost site among many servers

## Questions for separate machines

One machine cannot run 20 servers at 1,000,000/s, and has no steal time that differs by server. So these need 20 servers and five generator machines:

1. How long does a server stay slow, can it tell that from its own timers, and what does the p99 gain if such a server is drained by hand?
2. What do the slowest requests wait for when a site is lost?
