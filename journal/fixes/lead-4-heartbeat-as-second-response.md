# lead-4: one wrong message of a stream started an epoch

**Found by** the mesh tester (a model), by reading. The TypeScript test below reproduces it on 0.4.0.

**Cause.** A result that was held back was judged again at each heartbeat, which counted as the second response.

**Fix.** `Response.IsRepeated` is judged without the dispute, and adds nothing to it. The feed is requested again after 3.5 s without data, which supplies a real second response.

**Test.** `TestHeartbeatIsNoSecondResponse`, and "starts no epoch for one wrong message".

**Cost.** A real restart of the numbering waits for its second message.
