# Where the time goes

## The questions

One machine cannot answer these, because it has four storage nodes and no network:

- With Hiberline's 300 storage nodes, what limits the blend: the scans, the fixed cost of each request, the network, the brokers or the slowest node?
- Does learning work at that width, and how long does it take?
