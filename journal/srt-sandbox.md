# SRT in a sandbox

**Problem.** libsrt read anybody's UDP packets inside the ingest node, which holds the fleet's secrets. A segmentation fault in its receiving thread ended the node, and with it the hosts on RTMP.

| Option | Why |
|---|---|
| A process for each caller, as for transcoders | All callers share one UDP port, and the handshake, which strangers reach, comes before any is known. It lost on paper |
| One child that passes a socket to each transcoder | The node could no longer count losses or notice a silent sender. It lost on paper |
| **One child for the port, which sends all callers' bytes to the node on one socket** | The rest of ingest stays as it is. With one sender of 720p at 2.5 Mbit/s, the child took 0.017 cores, libsrt included, the node 0.011 and her transcoder 0.15 (one run of 20 s, on a busy machine) |

The node binds the port and keeps it, so a new child needs no privilege and loses no port. libsrt gets the socket only once the filter is on, since packets may be waiting there after a crash.

Each side gives the other up after 5 s of silence. Without that, the child would go on acknowledging for a node that has frozen, and no encoder would dial another node. With it, ffmpeg was disconnected 5.7 s after its node was stopped.

**What it does not protect.** A passphrase is a token's signature, and libsrt must have it to check the caller. So the node signs any host's token that the child presents.
An attacker who has taken the child over can thus feed as any host, but gets no key, no viewer's token and no link to the fleet. Closing that needs a passphrase that is not a credential, which would break every stored address.
