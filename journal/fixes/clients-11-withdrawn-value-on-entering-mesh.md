# Entering mesh mode brought back a withdrawn value

Id: clients-11. Found by the clients tester (a model), in Chromium.

A polling tab had followed a restarted numbering. In `mesh` mode the holders still had the old numbering's last version, and the page lifted it into its own epoch because it was higher. The core does not know a polled value, so nothing compared the two.

A higher version from the core now replaces a polled one only if its publish time is not earlier or, without times, the page has had no epoch. Otherwise it needs a lease from after the poll.
The page keeps its epoch while the version rises, because the core also counts the step down from the record that the page refused.

Test: `js/test/record-order.test.ts`. Cost: after an epoch, a feed without publish times may wait one more version on entering the mesh.
