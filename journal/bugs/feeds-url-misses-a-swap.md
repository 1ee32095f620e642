# `feeds_url` missed a swap of hosts, and was held up by refused posts

**Found by** a model-made test of the clients.

**How it showed.** A guest took a seat between two cuts, and nothing was posted. With eight battles whose posts were refused, another's news took 18 s.

**Cause.** The announcer compared seats and not hosts. Any failure rested the whole shard for 2 s.

**Fix.** It compares hosts, and a host who leaves clears the seat's bit, so a read no longer lists her successor early. Each battle rests by itself, from 2 s to 16 s, and repeats have a window of their own.

**Test.** `FeedPosts.*`.

**Cost.** A back end that is down gets a repeat for each battle every 16 s, one at a time for a shard, and may hear 16 s after its return.
