// Every deadline that the timed promises rest on, with the sums that show that the parts fit.
#pragma once

#include "base/time.h"

namespace duelcast::deadline {

// The promises.
inline constexpr Duration kSwitch = 2s;
inline constexpr Duration kFreshBar = 3s;
inline constexpr Duration kVoteAnswer = 250ms;
// A run survives an interruption of this length.
inline constexpr Duration kInterruption = 60s;

// What the sums allow for.
inline constexpr Duration kPlayerBuffer = 300ms;
inline constexpr Duration kLongestSegment = 1s;
// A message's way over a phone's link, with one packet sent again.
inline constexpr Duration kTransit = 300ms;
// The network may bring bytes this much closer together than they were sent, and the bitrate cap still holds.
inline constexpr Duration kJitter = 200ms;

// A client refuses a tap itself after this. An edge does so earlier, by a further round trip.
inline constexpr Duration kTapAtClient = 1900ms;
inline constexpr Duration kTapAtEdge = kTapAtClient - kTransit;
static_assert(kTapAtClient < kSwitch && kTapAtEdge > kLongestSegment + kPlayerBuffer);

// The most that an edge asks a client to bear, apart from a round trip, and what a client bears until told.
inline constexpr Duration kLongestSilence = 1300ms;
static_assert(kLongestSilence >= kLongestSegment + kTransit && kLongestSilence + kTransit < kTapAtClient);
// An edge says Hold when a segment is this late, and asks for at least this much more silence to be borne.
inline constexpr Duration kHoldAfter = 100ms;
inline constexpr Duration kLeastSlack = 200ms;
static_assert(kLongestSegment + kHoldAfter + kLeastSlack <= kLongestSilence);
// A viewer reports a segment that is this late.
inline constexpr Duration kReportAfter = 150ms;
static_assert(kReportAfter > kHoldAfter && kReportAfter < kJitter);

// An index whose cut is older is sent as a bridge. A cut has every vote that was acknowledged before it.
inline constexpr Duration kOldestPicture = 1500ms;
// A bridge is only for a cut that is over a second old.
inline constexpr Duration kYoungestBridge = 1050ms;
static_assert(kYoungestBridge > 1s && kYoungestBridge < kOldestPicture);
static_assert(kOldestPicture > kLongestSegment && kOldestPicture + kLongestSegment + kTransit < kFreshBar);

// The longest wait of a session's first segment, or pause of a VM, that may go unseen.
inline constexpr Duration kUnseenWait = 600ms;
static_assert(kOldestPicture + kUnseenWait + 2 * kTransit < kFreshBar);

// A second upstream is asked for a segment that is this late. A late stream looks twice in that time, and its
// first look only pings.
inline constexpr Duration kLateUpstream = 120ms;
inline constexpr Duration kLook = kLateUpstream / 2;
// A relay gets one more look, and the second then has as long again to deliver before the player runs dry.
static_assert(kLook + 2 * kLateUpstream <= kPlayerBuffer);
// Each tier pushes segments at most this often, so that they share packets. Three tiers make none late.
inline constexpr Duration kPushEvery = 15ms;
static_assert(3 * kPushEvery < kLook);
// How long a stream waits for an upstream that is at work, or for a second that is no further. The picture
// can still be shown afterwards.
inline constexpr Duration kUpstreamPatience = 1s;
static_assert(kLook + kUpstreamPatience + 2 * kLateUpstream <= kOldestPicture);
// A refusal is remembered for at least the first span, so a tap is asked for several times. It is forgotten
// after the second, for which a stream also stays where it has moved.
inline constexpr Duration kAskAgain = 300ms;
inline constexpr Duration kSettle = 2 * kUpstreamPatience;
static_assert(2 * kAskAgain < kTapAtEdge && kAskAgain < kUpstreamPatience / 2);
// A mixer drops a picture whose cut has become this old in its queue, or a period if that is longer.
inline constexpr Duration kLatePicture = kOldestPicture / 2;
// A fetch that has waited this long for its turn lapses. Whoever still needs the segment asks again.
inline constexpr Duration kFetchLapse = 500ms;
static_assert(kLatePicture + kFetchLapse < kOldestPicture);

// A stage answers a host's edge within this, also through an election. After it the edge sends no more chunks
// and goes quiet, so that the host tries another.
inline constexpr Duration kStageAnswer = 500ms;
// An edge asks again after this for a leader that has refused or reset, and moves a watch that has had no
// leader for two of the second span.
inline constexpr Duration kRouteRetry = 50ms;
inline constexpr Duration kReviewWatches = kStageAnswer;
static_assert(kStageAnswer + kRouteRetry < kYoungestBridge && 2 * kReviewWatches < kTapAtEdge);

// A flow between nodes lets a queue grow to this delay, and then keeps its work at the source. A cut that
// meets such a queue is still on time.
inline constexpr Duration kFlowQueue = kLateUpstream / 2;
// Work that can wait gives way at a shorter one.
inline constexpr Duration kBackgroundQueue = kFlowQueue / 3;
// A stage member that answers this much later than the others is passed over. A search that meets one still
// brings its chunk before the cut is late.
inline constexpr Duration kLateMember = 50ms;
static_assert(kLateMember + kFlowQueue <= kLateUpstream);

// Cuts are kept this long without their chunks, which covers an interruption and the bridges after it.
inline constexpr Duration kCutsKept = 2 * kInterruption;

// The longest that a vote waits to be batched: at its edge, at a relay, a hub or a lane that has spilled, for
// its lane's next entry, for the lane's next report, and for the stage's next entry.
inline constexpr Duration kEdgeBatch = 25ms;
inline constexpr Duration kMergeBatch = 10ms;
inline constexpr Duration kLaneBatch = 60ms;
inline constexpr Duration kReportBatch = 40ms;
inline constexpr Duration kStageBatch = 25ms;
// Two commits, and the hops between nodes and to the client.
inline constexpr Duration kVoteWork = 70ms;
static_assert(kEdgeBatch + 3 * kMergeBatch + kLaneBatch + kReportBatch + kStageBatch + kVoteWork <=
              kVoteAnswer);
// An edge's window shrinks while answers take longer than this, and doubles while they take under half.
inline constexpr Duration kVoteQueue = 2 * (kVoteAnswer - 50ms);
// An edge hands votes back when their lane has answered none for this long: if no node has taken them, if a
// relay has, and at the latest. A lane whose stage is silent holds its answers for the last span too.
inline constexpr Duration kHandBackUnsent = 1s;
inline constexpr Duration kHandBackRelayed = 3s;
inline constexpr Duration kLatestHandBack = 5s;

// Voting closes this long after the countdown shows zero: a viewer's lag and buffer, a silent edge and a
// retry.
inline constexpr Duration kGrace = 5s;
inline constexpr Duration kVoteRetry = 1s;
static_assert(kGrace >= kOldestPicture + kPlayerBuffer + kLongestSilence + kVoteRetry + 2 * kTransit);
// The grace covers a screen that is behind by all of it but this.
inline constexpr Duration kLastTap = 1s;
// By then a client has sent its open votes on a new connection.
inline constexpr Duration kResent = kVoteRetry + kTransit;
// The clock of a battle that cannot take votes stops for at most this long in all.
inline constexpr Duration kLongestStop = 60s;
// From zero on a stage calls a battle's watchers this often, and one that answers none for the second span is
// lost.
inline constexpr Duration kCallEvery = 250ms;
inline constexpr Duration kWatcherLost = 800ms;
static_assert(kCallEvery + kWatcherLost < kLongestSilence);
// A watcher that has left is called so much longer. By then one that has moved is on its new parent's roll,
// and so is that parent on its own.
inline constexpr Duration kCalledAfterLeaving = 2 * kWatcherLost;
// After a loss a close waits for this much quiet, in which a viewer notices a silence and tries five edges.
// Doors and witnesses matter for the second span.
inline constexpr Duration kQuietAfterLoss = 4500ms;
inline constexpr Duration kLossRemembered = 60s;
static_assert(kQuietAfterLoss >= kLongestSilence + 5 * 600ms && kQuietAfterLoss + kCallEvery < kGrace);
// A voter who has had to move is awaited at shut doors for the second span from the loss of its edge, which
// is up to 2.5 s after that edge's last report.
inline constexpr Duration kMoverAwaited = kLossRemembered + 2500ms;
// Nothing makes a close later than this, if the battle has a stage by then.
inline constexpr Duration kLatestClose = 64s;

}  // namespace duelcast::deadline
