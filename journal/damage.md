# Replace first, and delete afterwards

Five paths used to answer damage by emptying the replica: a checkpoint that did not open, an entry that could not be read, a
checkpoint that could not be installed, the first message after a log was set aside, and the repair loop. Only the last asked
anybody, and it did not ask whether they were sound. Each could delete the last copy of something.

**The rule.** Detection only marks. A leader that is less damaged sends the replica a checkpoint, as it would to one that is far behind.
The receiver checks every byte before anything of its own goes, and keeps the entries that follow. So two sound copies exist when a
damaged one is deleted, and a repair never makes a replica forget its log.

**A replica whose machine cannot run still votes.** After a full restart an election needs every voter, and this one may have the
only copy of the last writes. So it can be elected. It refuses proposals and reads, passes its log on, and steps down.

## Rejected

- **A gate that asks the others, and then empties the replica.** This was designed first. Their word is only that they know of no damage,
  so one would have to read all its files first. A group of two would never heal, nor one with a replica down, and the simulator demands that they do.
  And the log would still be forgotten for a while.
- **Closing the replica.** The group then cannot elect anybody after a full restart.
- **Handing over as a sound leader does.** That needs a commit in the new term, which may need a checkpoint that this leader cannot make.

## What the simulator found in the first version

- A replica that applies nothing ran as soon as it saw a candidate with a shorter log, won, and stepped down, for ever (1 seed in 4,000).
- It sent a follower on probation entries that this had acknowledged, and could not read them. A leader now goes on after the acknowledged ones.

## Cost

A repair needs room for a second copy of that one replica. A replica that applies nothing keeps its whole log until it is mended.
A region whose replicas are all damaged, each in another segment, is kept and not mended.
