# Subscriptions: a view's changes without a cost to epochs

## The problem

A thousand subscribers, one of them stalled, must not delay an epoch, and the work should follow the
rows that changed. A subscriber can also resume from any readable epoch, on any node.

## Options

Only the second was built.

1. **Epochs push.** Owners would turn every change into view rows and send them on. They would have
   to know who listens, buffer for the slow, and still offer a second path for those who resume.
2. **Subscribers pull.** State is already kept as versions, and each version's newest layer holds
   the entries that its epoch changed. A gateway asks for those with their earlier values, runs the
   view's last step over both, and subtracts.

With the second, resuming and following are the same code, and a stalled subscriber is only a reader
whose epoch grows old. One gateway's subscribers of a view share each epoch's formatted bytes.

## Measured

One run of the development profile on a busy machine. The view had 200,000 rows, of which 1,000
changed in each epoch. One subscriber never read.

| subscribers | epoch p50 | longest epoch | cores, whole cluster |
|---|---|---|---|
| 0 | 9.0 ms | 12 ms | 0.16 |
| 1,000 | 9.7 ms | 18 ms | 0.27 |

## What it costs

- A gateway hears of an epoch with its next heartbeat, so changes arrive that much later.
- Changed entries do not tell the whole story when a view moves to new state, or when its retention
  ends a row. In those epochs the whole view is read.
