# A cold start in which one disk hangs

## Problem

A cold start needed two syncs on each of the five disks. If one disk hung after the voters had retired their Raft IDs, the other four waited until it was replaced.

## Options

| Option | Verdict |
|---|---|
| Any four offers suffice | Wrong. A committed entry can survive on the fifth disk alone, beside two restored ones. Spin finds that in 1,554 states (`MUTANT_IGNORE_STALLED_LOG`). |
| Four offers, of which three are verified | A verified disk can still belong to a memory image, so this tolerates fewer faults than five offers. |
| Undo the retirements | Helps only if a quorum had Raft IDs, and returns to an ID that was declared dead. |
| **The voter with the hung disk offers its log position from memory** | Chosen. Its process still answers probes, so the cold start reads five positions and writes to four disks. Spin verifies it for three voters in 7.9 million states (`STALL`). |

`TestHungColdStartSeeds` passed 120 seeds, each with a restored disk and a hang at a random probe.

## What still waits

- The four proceed once the sync has hung for 10 s.
- If the hung disk has the longest log, as a former leader often does, they wait for `confirm-disks`. Its last entries could be committed ones that two restored disks lack.
- A first boot and an accepted data loss need all five disks. So does a voter whose process is dead, has not completed its first sync, or runs version 0.4.0.
