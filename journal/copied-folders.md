# Copied folders

## The problem

Three scripts lost acknowledged writes with folders that looked sound:

1. A cluster grew from one node. That node started on a copy from before, while cut off, and served alone.
2. Two nodes started on copies from when the third had no vote, and the third on an empty folder.
3. `init` ran on an emptied only seed that no other node reached.

In each, a node has the bytes and gets the messages of a run in which it must serve: a restart of a lone node, a power cut while one
node is written off, a first founding. We had concluded that none could be prevented. That overlooked what the file system knows.

## The rule

A folder's file `stamp` holds its own birth time. If the two differ, the folder is a copy. A copy opens its replicas only once,
for each of its groups, a node has answered that has a replica of it in an original folder. Each answer lists the nodes that its folder knows,
so the copy also finds groups that have moved to newer nodes. It is then stamped anew.

So one old copy among sound nodes needs nothing, and a cluster that is made of copies and empty folders alone waits for
`--accept-copy`. `up` sees all its folders, and accepts by itself if every one is a copy: that is what `cp -r` of its folder gives.

| option | why not |
|---|---|
| The inode's number | ext4 gives a freed number to the next file, and network file systems may change it at a mount. |
| The time of the last change | `chown -R`, which container platforms run at each mount, would make every folder a copy. |
| The folder's own birth time | It misses files that are put back into the same folder, as they are into a mount point. |
| Any one original | [Five nodes lost 15 of 60 saved writes](bugs/group_of_copies_goes_on.md). |
| A setting in place of the flag | It would stay in the file, and accept every later copy. |
| `init` requires `--nodes` | It breaks `init` as documented, and `--nodes 1` would be as blind. |
| A mark beside the secret | That folder is read-only under the systemd unit, and a cluster that has lost every disk must be founded again. |

## What no server can tell

**A snapshot of a whole disk** keeps birth times. Take a run in which a node loses power and returns, and one in which it is put back on
a snapshot from that instant. It can read nothing that differs. The same holds where the file system keeps no birth times, and for a
copy of a folder that only an earlier release has run on. Such folders meet the older guards: probation, the question to the seeds, and the stop when
two histories meet.

**An emptied only seed that is cut off** has an empty folder, its own address in `--join`, and no messages. So has the first node of a
new cluster of one, which `init` must found. The default is as safe as that allows: the node listens for 3 s first, `init --nodes 3`
and three seeds each rule it out and are what the manual gives, and an `init` that founds a single node without being asked for one warns.

**Two old copies beside an original** that lacks their group's last writes go on. Those are two forgetful disks in one group.

## Cost

One small file and two syncs at each start. Moving all of a cluster's folders to other disks at once needs the flag, for one start.
