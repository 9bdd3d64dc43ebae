# keep-5: after `Clear-Site-Data`, the tabs of Chromium had no working peer

**Found by** the tester of the storage fixes (a model). Release 0.4.0 has it too.

**How it showed.** A tab logged out and reloaded while another ran the peer. That Worker hung for 15 s, and then both tabs stayed without a value for as long as the run lasted.

**Causes.** Both were traced in Chromium 156.

- `close` of a `FileSystemSyncAccessHandle` never returns once the site's data has been cleared, although its writes succeed. The Worker closes its log at each rotation and when it is replaced.
- Both tabs then got the group's lock at once, the earlier page and the later one. Each new Worker replaced the other, whose page asked for the lock again and got it: about eight Workers a second.

**Fix.** The Worker closes its log only if the file still exists. A page whose Worker has been replaced follows the new leader without asking for the lock, and takes it if that leader falls silent.

**Tests.** "a log that was deleted with the site data" in `js/test/entry-log.test.ts`, and "a leader that another has replaced" in `js/test/leader-election.test.ts`.

**Cost.** Such a page takes over 1.5 to 3 s after the leader's stop, and not at once. Until the next rotation, within 2 minutes, the floors since the clearing are only in `localStorage` and in the page.
