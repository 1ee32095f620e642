#include "edge/hosts/host_session.h"

#include "common/media/codec.h"
#include "common/media/feed_size.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/frame.h"

namespace duelcast::stage {
namespace {

// For a connection that names no battle.
constexpr Duration kIdleLimit = 120s;
// Until the battle's segment duration is known, the shortest one.
constexpr Duration kFirstHold = 250ms;
constexpr Duration kHoldSlack = 100ms;
// After so long without a chunk, her tile is a placeholder.
constexpr Duration kLongGap = 2s;
// The bytes that a stalled path has kept arrive within this time of each other.
constexpr Duration kBurstTime = 200ms;
// Nobody turns to another device sooner.
constexpr Duration kStaleChoice = 5s;
constexpr int kBurstChunks = 16;
constexpr size_t kSmallMessageBytes = 256;
// A host that leaves this much unread is disconnected.
constexpr size_t kMaxUnreadBytes = 64 << 10;

}  // namespace

HostSession::HostSession(FeedHub& hub, Socket& socket, Grant grant)
    : hub_(hub),
      socket_(socket),
      line_(hub.lines, std::move(grant), *this),
      welcome_(hub.node, [this] { welcome(); }),
      quiet_(hub.node, [this] { on_quiet(); }),
      idle_(hub.node, [this] { end(Code::timeout, "no StartFeed came in time"); }),
      release_(hub.node, [this] { release(); }) {
  idle_.set_in(kIdleLimit);
  hub_.sessions.emplace(line_.id(), this);
  welcome();
}

HostSession::~HostSession() { hub_.sessions.erase(line_.id()); }

// An edge that no stage answers welcomes no host.
void HostSession::welcome() {
  if (hub_.lines.dry()) return welcome_.set_in(kHoldSlack);
  socket_.send(protocol::framed(protocol::Ready{}));
  welcomed_ = hub_.node.now();
}

void HostSession::say(const auto& message) {
  socket_.send(receipts_.take() + protocol::framed(message));
  quiet_.set_in(feeding() ? line_.media().segment() + kHoldSlack : kFirstHold);
}

void HostSession::on_message(std::string_view message) {
  if (line_.over()) return;
  if (socket_.unsent() > kMaxUnreadBytes)
    throw Refusal(Code::overloaded, "the host does not read its answers");
  receipts_.count_message();
  wire::Reader reader(message);
  const auto type = reader.get<uint8_t>();
  if (type == protocol::StartFeed::kType) {
    if (!line_.idle()) throw Refusal(Code::malformed, "a connection carries one feed");
    start(reader.get<protocol::StartFeed>());
  } else if (type == protocol::Chunk::kType) {
    if (!feeding()) throw Refusal(Code::malformed, "a chunk came before FeedStarted");
    auto chunk = reader.get<protocol::Chunk>();
    if (!parts_.empty()) chunk.chunk = Bytes(std::exchange(parts_, {}).append(chunk.chunk.view()));
    forward(std::move(chunk));
  } else if (type == protocol::ChunkPart::kType) {
    parts_ += reader.get<protocol::ChunkPart>().bytes.view();
    if (parts_.size() > max_message_bytes())
      throw Refusal(Code::too_large, "the parts of a chunk are too large");
  } else if (type == protocol::StopFeed::kType) {
    line_.leave(command::LeaveSeat::How::stopped);
    end(Code::ended, "the host has stopped");
  }
}

// A chunk that is somewhat too large is read, so that it can be refused while the feed goes on.
size_t HostSession::max_message_bytes() const {
  const Media& media = line_.media();
  return kSmallMessageBytes + (feeding() ? media.max_stream_chunk_bytes() + media.max_chunk_bytes() : 0);
}

void HostSession::start(const protocol::StartFeed& request) {
  idle_.cancel();
  quiet_.set_in(kFirstHold);
  // A request that comes long after Ready may have been held up on its way for all that time.
  const Time now = hub_.node.now();
  const uint64_t held_up_ms = welcomed_ <= now - kStaleChoice ? (now - welcomed_) / 1ms : 0;
  line_.name_choice(request.choice);
  line_.start(request.battle, request.since,
              held_up_ms + 1000 * std::min<uint64_t>(request.waited_s, UINT32_MAX));
}

void HostSession::on_opened() {
  last_chunk_ = hub_.node.now();
  const Media& media = line_.media();
  const Duration silence =
      std::min(media.segment() + kHoldSlack + deadline::kTransit, deadline::kLongestSilence);
  say(protocol::Terms{static_cast<uint16_t>(silence / 1ms)});
  say(protocol::FeedStarted{line_.host(), media, static_cast<uint32_t>(media.max_chunk_bytes()),
                            line_.since()});
}

void HostSession::on_chunk_answered(uint32_t number, const Error& answer, const FeedLine::Advice& advice) {
  say(protocol::ChunkAnswer{number, answer.code, answer.message, static_cast<uint16_t>(advice.spare / 1ms),
                            advice.index});
}

void HostSession::on_rung(size_t rung) { say(feed_size_for(line_.media(), rung)); }

void HostSession::on_moderation(bool blanked, bool muted) {
  const protocol::Moderation moderation{blanked, muted};
  if (told_moderation_ != moderation) say(moderation);
  told_moderation_ = moderation;
}

Time HostSession::on_lifting(bool /*of_picture*/) {
  const Time now = hub_.node.now();
  say(freshness_.mark(now));
  socket_.send(protocol::ping_frame(++ping_));
  return now;
}

void HostSession::on_mixing(const FeedMixing& mixing) {
  if (mixing.damaged) say(protocol::WantKey{});
}

void HostSession::on_sequel_needs_key() { say(protocol::WantKey{}); }

void HostSession::on_ended(const Error& why) {
  protocol::Goodbye goodbye{why.code, why.message};
  if (is_transient(why.code)) goodbye.edges = hub_.elsewhere(battle());
  say(goodbye);
  socket_.close();
  welcome_.cancel();
  quiet_.cancel();
  idle_.cancel();
}

void HostSession::check(const Bytes& chunk) {
  const Time now = hub_.node.now();
  const Media& media = line_.media();
  const Duration price = media.segment() / 2;
  if (paid_until_ > now + kBurstChunks * price) {
    throw Refusal(Code::rate_limited, "send one chunk for each segment duration");
  }
  paid_until_ = std::max(paid_until_, now) + price;
  find_codec(media)->check_chunk(media, line_.host(), chunk.view());
  // A stream's large chunk counts as several.
  const auto [size, usual] = std::pair<int64_t, int64_t>(chunk.size(), media.max_chunk_bytes());
  if (size > usual) paid_until_ += price * (size - usual) / usual;
}

void HostSession::forward(protocol::Chunk chunk) {
  try {
    check(chunk.chunk);
  } catch (const Refusal& refusal) {
    hub_.lines.count_refusal();
    return on_chunk_answered(chunk.number, refusal.error(), {});
  }
  const bool follows_a_gap = hub_.node.now() > last_chunk_ + kLongGap;
  last_chunk_ = hub_.node.now();
  const Time captured = freshness_.take(chunk.mark, last_chunk_, line_.media().segment());
  if (follows_a_gap || held_) return hold(std::move(chunk), captured);
  // The pong may have been for a later ping.
  if (freshness_.awaits_pong()) socket_.send(protocol::ping_frame(ping_));
  line_.send(chunk.number, std::move(chunk.chunk), {captured, captured});
}

// She may have stopped while her path was stalled. The connection's end then comes behind the old chunks and
// before any answer to a ping, however slowly the path gives them out.
void HostSession::hold(protocol::Chunk chunk, Time captured) {
  if (held_) {
    on_chunk_answered(held_->number, {Code::superseded, "a newer chunk came with this one"}, {});
  } else {
    ++ping_;
    pinged_ = hub_.node.now();
  }
  held_ = std::move(chunk);
  held_captured_ = captured;
  // It is repeated, since a client may answer only the last of several pings.
  socket_.send(protocol::ping_frame(ping_));
}

// A gateway may have answered in her place.
void HostSession::on_pong(uint16_t payload) {
  if (payload != ping_) return;
  if (feeding()) freshness_.note_pong(line_.media().segment());
  if (held_) release_.set_by(pinged_ + kBurstTime);
}

void HostSession::release() {
  if (feeding()) line_.send(held_->number, std::move(held_->chunk), {held_captured_, held_captured_});
  held_.reset();
}

void HostSession::on_quiet() {
  if (socket_.unsent() > kMaxUnreadBytes) return end(Code::overloaded, "the host does not read its answers");
  if (line_.check_unanswered() || hub_.lines.dry(battle().shard.cell)) return quiet_.set_in(kHoldSlack);
  say(protocol::Hold{});
}

}  // namespace duelcast::stage
