# A catch-up over a slow link collapsed into retransmissions

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** a replica that lacked 18 MB received 346 MB in 180 s, and was still behind.
- **Cause:** Raft repeats a probe of up to 1 MiB for each heartbeat.
- **Fix:** a probe of over 16 KiB leaves without its entries.
- **Cost:** one more round trip before a large catch-up. Up to 8 MiB are still in flight, which a link below about 1.7 MB/s delivers too late for the rules on memory images, so a part is sent again.
- **Tests:** `TestCatchUpOverASlowLinkRepeatsFewEntries`, with a mutant.
