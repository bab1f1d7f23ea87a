# A country's load, second run

## Question

The [first run](national-load.md) failed. With the faster start, the parallel selection, the cheaper saving and the new block limit, does `scenarios/fleet/national.toml` pass, and are 200,000 payments a second finalized in the overload? The nodes alone need 128 cores and 100 GiB, so one machine cannot answer it.
