# The workloads `polaris-vm` and `global`

The target gives totals. These choices fill in the rest.

| Question | Choice | Reason |
|---|---|---|
| Lifetimes | 90% of new grants last 1 to 15 minutes, 3% an hour and 7% twelve hours. | 8,300 grants/s then keep 29.6M unexpired. |
| Hosts | In `global` a host is one SDK client, and each site has a third. `polaris-vm` keeps the 5,000 connections of `polaris`, which are 3,000 clients. | A lost site must have 17,000 hosts. `polaris-vm` is judged by its ratio to `polaris`. |
| A lost site's traffic | The other sites send it at once from established hosts, and hand it to new hosts as these connect. | Clients that failed over across an ocean could never meet 5 ms. The jobs restart elsewhere. |
| When traffic moves and returns | At fixed times | Generators on separate machines then need no connection to each other. |
| The cost of a write | A load of writes alone, minus the quieter of two idle periods | Under `may-freeze`, one process serves both checks and writes. |
| The round trip between zones | Only between nodes | A client is assumed to reach its site's replicas without further delay. |

## Limits

- All hosts use the admin's certificate, so no quota or limit per caller applies, and one subject holds every parent grant.
- A lost site's hosts stop sending, but keep their connections.
- The cost of a write needs thousands of writes. With 31 and 53 it gave 5 and 12 ms, which is the noise of the idle usage.
- A generator with `--site` checks its writes only at that site. Only `bench verify` over all histories compares the sites, by their log indexes.
- `freeze` stops the two timebases by two requests, so they lose slightly different durations. A hypervisor stops both at once.
