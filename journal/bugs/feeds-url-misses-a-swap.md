# `feeds_url` missed a swap of hosts, and was held up by refused posts

**Found by** a model-made test of the clients.

**How it showed.** A guest took a seat between two cuts, and nothing was posted. With eight battles whose posts were refused, another's news took 18 s.

**Cause.** The announcer compared seats and not hosts. Any failure rested the whole shard for 2 s.

**Fix.** It compares hosts, and a host who leaves clears the seat's bit, so a read no longer lists her successor early. Each battle rests for 2 s by itself, and repeats have a window of their own. A rest that doubled up to 16 s came first, and left a back end that refused some posts at random with old lists for over 5 s.

**Test.** `FeedPosts.*`. Eight battles do not reach the shard's bound on repeats, so one case has 200.

**Cost.** A back end that is down gets up to 20 repeats a second from a shard, where it got one in 2 s.
