# A country's load on separate machines

## Question

Do 16 nodes of 8 cores with 100 million wallets keep the p99 within 7 s at 100,000 payments a second through a crash of 30% of stake, and what do they finalize when 300,000 are offered? One machine of 32 cores cannot answer this: the nodes alone need 128 cores and 100 GiB, and in the smaller copy below the load generator already fell behind.
