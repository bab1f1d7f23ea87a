# Where the time goes

## Question

On one machine, the nodes and the load generator share cores and a disk, so a wait cannot be
attributed to a node. With one machine for each node of the customer's network: which phase takes
how long, what does a node do meanwhile, and why is the last node last?
