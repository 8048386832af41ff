# A group made of old copies goes on

Four of five nodes returned on old copies of their folders. The fifth's original ended their wait, though it had no replica of some
of their groups. The cluster served 45 of 60 saved rows, and `status` called it healthy.

A copy now waits for an original in each of its groups. The test is `a_group_of_copies_waits_though_other_groups_have_originals`.
