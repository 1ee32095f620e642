# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the system as it was when it was written, and a later one may replace its design.
[The manual](../README.md#docs) describes the system as it is. Start with [Agreed cuts](agreed-cuts.md), on which the rest builds.

All reviews and studies that the entries mention were made by models. A *study* is a throwaway prototype that came before the real work, and is not in this repository.

[bugs/](bugs/) has a short entry for each bug, with its cause, its fix and its test. [Leads](leads.md) has suspicions that nobody has followed up.

## The picture

- [Agreed cuts](agreed-cuts.md)
- [Where a switch may happen](switch-alignment.md)
- [How long a segment is](segment-duration.md)
- [Boundaries every 250 ms, with chains](chains.md)
- [Chains on phones' paths](chains-on-phones.md)
- [Bridge the gap](bridges.md)
- [Old cuts, and how old they are](cut-ages.md)
- [Needless waits](needless-waits.md)
- [Taps that a fault hits](hit-taps.md)
- [A still on the page's own connection](first-picture.md)
- [A buffer that learns the sound's delay](player-cushion.md)
- [HLS in bundles of a second](hls-bundles.md)

## Mixing and sound

- [Real video as a function of the cut](stateless-video.md)
- [Mixing on demand](mixing-on-demand.md)
- [Sharing short mixers](fair-mixing.md)
- [Effort follows the audience](effort.md)
- [An H.264 encoder of our own](lean-encoder.md)
- [Decoding hosts' streams](decoding-streams.md)
- [How near scaling and encoding are to their floor](mixing-floor.md)
- [A review of chains and the lean encoder](review-of-chains.md)
- [Sound](sound.md)
- [The panel and the player's page](the-panel.md)
- [A decoder's speed decides no bytes](slow-hosts.md)

## Hosts

- [Chunks in the log, or beside it](chunk-replication.md)
- [A cell of five holds pieces of each chunk](chunk-pieces.md)
- [A battle is led from its home](chunks-at-home.md)
- [The hosts' way in](ingest.md)
- [Passing hosts' video through](passing-through.md)
- [The hosts' call, and WHIP](hosts-call.md)
- [Which of a host's devices is live](which-device-is-live.md)
- [SRT in a sandbox](srt-sandbox.md)
- [Live sources](live-sources.md)
- [One rule for a live sender's timing](playout.md)
- [Nothing from under a bar goes out after its lifting](lifted-bars.md)
- [A bar belongs to the device](bars-outlast-battles.md)
- [One gate for an ingest node](one-gate.md)
- [One place reads RTP's numbers](rtp-numbers.md)

## Sending to viewers

- [Push transport](push-transport.md)
- [Sending to phones](sending.md)
- [The bitrate cap through delays](bitrate-cap.md)
- [Pacing a connection before its first segment](opening-bytes.md)
- [Reports from the viewer](viewer-reports.md)
- [Slow and stalling viewers](slow-viewers.md)
- [Slow viewers who stall, or tap as their edge dies](stall-backlog.md)
- [Rough paths](rough-paths.md)
- [How long a client waits for its edge](client-patience.md)
- [The edge says what it has read](receipts.md)
- [TLS, and a rush at the front door](tls.md)
- [A segment's way out: TLS records and the heap](tls-records.md)
- [A margin for pictures on long, lossy paths](weak-phones.md)
- [The battle that a connection keeps](kept-battle.md)
- [How a client knows a picture's age](stale-bars.md)

## Votes

- [Vote striping](vote-striping.md)
- [How many tally cells a battle uses](tally-cells.md)
- [A hot battle spills](spill.md)
- [Votes wait at their edge](vote-window.md)
- [Slow votes on a full link](slow-votes.md)
- [One rule for sharing a node's rooms](fair-rooms.md)
- [What a vote costs](cheaper-votes.md)
- [What names a vote](vote-names.md)
- [Limits on a token's and a battle's votes](vote-limits.md)
- [An exact limit on each viewer's free votes](free-votes.md)
- [Knowing a gift's fate for as long as the result](gift-ledger.md)

## The close

- [The close that the stage decides alone](the-close.md)
- [A clock that is fair to viewers](fair-clock.md)
- [The close calls the edges](calls.md)
- [The close hears the voters](hearing-the-voters.md)
- [A roster makes the close's answer true](roster.md)
- [Visits tie a voter's runs together](visits.md)
- [A visit's table, passes and hidden pages](visits-at-the-edge.md)
- [Edges keep names, and the stage keeps bits](edges-keep-names.md)
- [Why a final is late after a lost edge](late-finals.md)
- [The close fixes the winners](winners.md)
- [Which shut doors hold a close](shut-doors.md)
- [What filled a stage member's loop at the last close](closing-loop.md)
- [One table for who counts, and names for the wait](names-and-counts.md)

## The platform's calls

- [Only the stage says no](authority.md)
- [The caller orders its calls](conditional-calls.md)
- [A match's life](matches.md)
- [A ban that follows the battle](bans.md)
- [What is kept of a battle](records.md)
- [Outgoing HTTP calls](http-calls.md)
- [Every call at the usual size and ten times that](calls-at-ten-times.md)

## Storage

- [The replicated log](replicated-log.md)
- [A log knows its own members](roll.md)
- [A majority of damaged logs](log-damage.md)
- [The log on a full or slow link](log-flow.md)
- [The log decides which results are dropped](result-retention.md)
- [Upgrading a running fleet](upgrades.md)
- [Deleting the code for old programs](old-programs.md)
- [One part says what time it is](fleet-time.md)
- [What shows that a cell has gone back](signs-of-a-restore.md)
- [A chunk's verdict reads only its seat's queue](verdicts-by-queues.md)
- [Why a cell without a spare member still waits](waits-after-several-failures.md)

## Placement

- [Placing nodes and battles on a ring](ring-placement.md)
- [A home machine for each battle](homes.md)
- [Wide battles' newcomers go to the lighter machines](even-machines.md)
- [Surviving the loss of a zone](zones.md)
- [Regions in the server](regions.md)
- [What grew with the fleet](fleet-growth.md)
- [Reading a large fleet file](large-fleet-files.md)
- [The fleet file gets a writer and a courier](joining.md)
- [The operator's latest edit wins](latest-edit-wins.md)
- [What machines ask for, and who has a name](what-machines-ask-for.md)

## Faults and overload

- [Links between nodes](links.md)
- [Ask a second upstream](second-upstream.md)
- [Nodes that are alive but starved](starved-nodes.md)
- [Suspicion starts a race](doubt.md)
- [Work waits where it is](flows.md)
- [A full edge](overload.md)
- [Overload has one owner, and a floor](overload-levels.md)
- [A short edge serves by seniority](seniority.md)
- [A floor for a link that is too small](short-links.md)
- [A waiting line at a full edge](waiting-line.md)
- [How a shortage is measured](shortage-bench.md)
- [When a finale jams an edge](jams.md)
- [Load follows capacity](load-follows-capacity.md)
- [A machine whose cores are stolen](stolen-cores.md)
- [A few robbed machines must not sink the fleet](robbed-machines.md)
- [A full fleet sinks](a-full-fleet-sinks.md)

## Speed and scale

- [The baseline](baseline.md)
- [The releases' figures](release-figures.md)
- The figures that the manuals of [0.3.0](figures-0.3.0.md) and [0.10.0](figures-0.10.0.md) gave
- [More viewers on a core](wake-ups.md)
- [The peak's CPU: mostly cold memory and the kernel](cold-memory.md)
- [Where a viewer's CPU goes, and what did not help](cheaper-viewers.md)
- [The capacity model](capacity-model.md)
- [Many machines](many-machines.md)
- [Fleet runs](fleet-runs.md)
- [The whole peak, through faults](whole-peak.md)
- [Where the time goes](where-the-time-goes.md)

## Testing

- [Checking the promises, and the whole-cluster simulation](simulation.md)
- [A simulated network that can fill](simulated-network.md)
- [Checking faults from outside](fault-checks.md)
- [The checker with matches, regions and 250 ms segments](checker-at-250-ms.md)
- The closing checks of [0.9.0](closing-check.md) and [0.10.0](closing-check-0.10.0.md)
- The closing check of 0.11.0: [promises under faults](closing-check-0.11.0.md), [the upgrade, the formats and the package](closing-check-0.11.0-upgrade.md), and [the features in combination](closing-check-0.11.0-features.md)
- [The load generator](load-generator.md)
- [The rig is neither the fault nor the excuse](load-rig.md)
- [Each machine judges its own battles](verdict.md)
- [Playing regions on one machine](region-rig.md)
- [Where the documents contradicted each other](contradictions.md)
- [Build and lint time](build-time.md)
- [One schedule for all checks](ci-schedule.md)
- [Cases that failed now and then](steady-cases.md)
- [Checks that failed now and then](steady-checks.md)
- Model-made reviews of [joining, the roster, pieces and the call](review-0.11.0.md), and of [the player's page and HLS](review-of-the-page.md)
- [A test whose limit no hand-over could keep](a-vote-that-meets-a-hand-over.md)
- [Stories that passed by their seeds](lucky-seeds.md)
- [A model-made review of the tests that 0.12.0 changed](review-of-tests-0.12.0.md)
- [Checks on the way to 0.12.0](checks-0.12.0.md)
