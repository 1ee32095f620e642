#include "edge/hosts/host_session.h"

#include <absl/strings/str_cat.h>

#include "common/battles/unlisted.h"
#include "common/media/codec.h"
#include "common/media/feed_size.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/frame.h"

namespace duelcast::stage {
namespace {

// For a connection that names no battle.
constexpr Duration kIdleLimit = 120s;
constexpr Duration kStartDeadline = 3s;
// Until the battle's segment duration is known, the shortest one.
constexpr Duration kFirstHold = 250ms;
constexpr Duration kHoldSlack = 100ms;
// A further chunk supersedes the oldest.
constexpr size_t kMaxUnsaved = 4;
constexpr int kBurstChunks = 16;
constexpr size_t kSmallMessageBytes = 256;
// A host that leaves this much unread is disconnected.
constexpr size_t kMaxUnreadBytes = 64 << 10;

std::string explain(Code code) {
  switch (code) {
    case Code::displaced:
      return "a newer connection of this host has taken over";
    case Code::ended:
      return "the battle has ended";
    default:
      return "the host has no seat in this battle";
  }
}

// Tickets follow the stage's clock in ms.
uint64_t since_of(const protocol::StartFeed& request, uint64_t ticket) {
  // One from another shard may lie ahead, and must not outrank a device that goes live later.
  if (request.since != 0) return std::min(request.since, ticket);
  return ticket - 1000 * std::min(request.waited_s, (ticket - 1) / 1000);
}

}  // namespace

FeedHub::FeedHub(Node& own_node, Leaders& leaders, FeedForwarder::Elsewhere other_edges)
    : node(own_node),
      elsewhere(std::move(other_edges)),
      caller(node, leaders, *this),
      chunks_saved(node.metrics().counter("chunks_saved_total", "Hosts' chunks that a stage has taken")),
      chunks_refused(node.metrics().counter("chunks_refused_total", "Hosts' chunks that were refused")),
      chunks_superseded(
          node.metrics().counter("chunks_superseded_total", "Chunks that newer ones overtook")) {
  node.metrics().gauge("feeds", "Connected hosts", [this] { return sessions.size(); });
  node.metrics().gauge("chunks_unsaved", "Chunks that wait for a stage", [this] {
    size_t sum = 0;
    for (const auto& [id, session] : sessions) sum += session->unsaved();
    return sum;
  });
}

bool FeedHub::dry() const { return node.hearing().deaf() || answers.dry(node.now(), deadline::kStageAnswer); }

void FeedHub::resend(const LogId& shard) {
  for (const auto& [id, session] : sessions) {
    if (Routes::any_epoch(session->battle().shard) == shard) session->resend();
  }
}

bool FeedHub::needs(const LogId& shard) const {
  return std::ranges::any_of(
      sessions, [&](const auto& entry) { return Routes::any_epoch(entry.second->battle().shard) == shard; });
}

void FeedHub::receive(const Answer& answer) {
  answers.came();
  if (const auto found = sessions.find(answer.request); found != sessions.end())
    found->second->on_battle(answer);
}

void FeedHub::receive(const FeedNews& news) {
  answers.came();
  if (const auto found = sessions.find(news.feed); found != sessions.end()) found->second->on_news(news);
}

void FeedHub::receive(const FeedRung& news) {
  if (const auto found = sessions.find(news.feed); found != sessions.end()) found->second->on_rung(news.rung);
}

HostSession::HostSession(FeedHub& hub, Socket& socket, Grant grant)
    : hub_(hub),
      socket_(socket),
      grant_(std::move(grant)),
      source_{.feed = {hub.node.id(), hub.node.world().random()}},
      welcome_(hub.node, [this] { welcome(); }),
      quiet_(hub.node, [this] { on_quiet(); }),
      deadline_(hub.node, [this] {
        if (state_ == State::idle) return end(Code::timeout, "no StartFeed came in time");
        end(Code::unavailable, "no leader of the battle's stage answered in time");
      }) {
  deadline_.set_in(kIdleLimit);
  hub_.sessions.emplace(source_.feed.id, this);
  welcome();
}

void HostSession::welcome() {
  if (hub_.dry()) return welcome_.set_in(kHoldSlack);
  socket_.send(protocol::framed(protocol::Ready{}));
}

void HostSession::await_answer() {
  asked_ = std::min(asked_, hub_.node.now());
  hub_.answers.awaited(hub_.node.now());
}

bool HostSession::unanswered() const { return asked_ <= hub_.node.now() - deadline::kStageAnswer; }

void HostSession::supersede(const std::deque<Unsaved>::iterator& chunk) {
  ++hub_.chunks_superseded;
  say(protocol::ChunkAnswer{chunk->number, Code::superseded, "newer chunks overtook this one"});
  unsaved_.erase(chunk);
}

// Of those that leave together, the stage would keep only the newest.
void HostSession::send_chunks() {
  const auto unsent = [this] {
    return std::ranges::upper_bound(unsaved_, sent_sequence_, {}, &Unsaved::sequence);
  };
  while (std::cmp_greater(unsaved_.end() - unsent(), kWaitingChunks)) supersede(unsent());
  for (const Unsaved& unsaved : unsaved_) {
    if (unsaved.sequence <= sent_sequence_) continue;
    hub_.caller.send(step::AddChunk{source_, sent_sequence_ = unsaved.sequence, unsaved.chunk});
    await_answer();
  }
}

HostSession::~HostSession() { hub_.sessions.erase(source_.feed.id); }

void HostSession::say(const auto& message) {
  socket_.send(receipts_.take() + protocol::framed(message));
  quiet_.set_in(feeding() ? media_.segment() + kHoldSlack : kFirstHold);
}

void HostSession::on_message(std::string_view message) {
  if (state_ == State::over) return;
  if (socket_.unsent() > kMaxUnreadBytes)
    throw Refusal(Code::overloaded, "the host does not read its answers");
  receipts_.count_message();
  wire::Reader reader(message);
  const auto type = reader.get<uint8_t>();
  if (type == protocol::StartFeed::kType) {
    if (state_ != State::idle) throw Refusal(Code::malformed, "a connection carries one feed");
    start(reader.get<protocol::StartFeed>());
  } else if (type == protocol::Chunk::kType) {
    if (!feeding()) throw Refusal(Code::malformed, "a chunk came before FeedStarted");
    forward(reader.get<protocol::Chunk>());
  }
}

// A chunk that is somewhat too large is read, so that it can be refused while the feed goes on.
size_t HostSession::max_message_bytes() const {
  return kSmallMessageBytes + (feeding() ? 2 * media_.max_chunk_bytes() : 0);
}

void HostSession::resend() {
  if (state_ == State::reading) hub_.caller.send(Ask{battle(), source_.feed.id, command::Read{}});
  if (state_ == State::opening || feeding()) hub_.caller.send(source_);
  if (state_ == State::reading || state_ == State::opening) await_answer();
  sent_sequence_ = 0;
  send_chunks();
}

void HostSession::on_battle(const Answer& answer) {
  if (state_ != State::reading) return;
  asked_ = kNever;
  if (!answer.battle) return end(answer.error.code, answer.error.message);
  try {
    admit(*answer.battle, answer.ticket);
  } catch (const Refusal& refusal) {
    end(refusal.code(), refusal.what());
  }
}

void HostSession::on_news(const FeedNews& news) {
  asked_ = kNever;
  if (news.sequence == 0 && news.code != Code::ok) return end(news.code, explain(news.code));
  if (state_ == State::opening) {
    state_ = State::feeding;
    deadline_.cancel();
    const Duration silence =
        std::min(media_.segment() + kHoldSlack + deadline::kTransit, deadline::kLongestSilence);
    say(protocol::Terms{static_cast<uint16_t>(silence / 1ms)});
    say(protocol::FeedStarted{source_.host, media_, static_cast<uint32_t>(media_.max_chunk_bytes()),
                              source_.feed.since});
  }
  const auto found = std::ranges::find(unsaved_, news.sequence, &Unsaved::sequence);
  if (found == unsaved_.end()) return;
  const bool saved = news.code == Code::ok;
  ++(saved ? hub_.chunks_saved : hub_.chunks_refused);
  say(protocol::ChunkAnswer{found->number, news.code, saved ? "" : "the battle's stage is overloaded"});
  unsaved_.erase(found);
  send_chunks();
}

void HostSession::on_rung(size_t rung) {
  if (feeding() && rung < kRungs && std::exchange(rung_, rung) != rung) say(feed_size_for(media_, rung));
}

void HostSession::end(Code code, const std::string& message) {
  if (std::exchange(state_, State::over) == State::over) return;
  protocol::Goodbye goodbye{code, message};
  if (is_transient(code)) goodbye.edges = hub_.elsewhere(battle());
  say(goodbye);
  socket_.close();
  unsaved_.clear();
  welcome_.cancel();
  quiet_.cancel();
  deadline_.cancel();
}

void HostSession::start(const protocol::StartFeed& request) {
  const BattleId& battle = request.battle;
  if (grant_.battle && grant_.battle != battle)
    return end(Code::forbidden, "the token is for another battle");
  if (!hub_.caller.exists(battle.shard)) {
    const Error why = unlisted(hub_.node.fleet(), battle.shard);
    return end(why.code, why.message);
  }
  source_.battle = battle;
  request_ = request;
  state_ = State::reading;
  quiet_.set_in(kFirstHold);
  deadline_.set_in(kStartDeadline);
  resend();
}

void HostSession::admit(const Battle& battle, uint64_t ticket) {
  const Host* host = find_host(battle, grant_.host);
  if (host != nullptr && host->removed)
    throw Refusal(Code::forbidden, "the host was removed from this battle");
  if (!grant_.opens(battle)) throw Refusal(Code::forbidden, "the token's room is not in this battle");
  if (host == nullptr)
    throw Refusal(Code::forbidden, absl::StrCat("the battle has no host '", grant_.host, "'"));
  if (!grant_.battle && host->spec.room != grant_.room) {
    throw Refusal(Code::forbidden, "the token's room is not this host's");
  }
  if (battle.phase == Phase::ended) {
    // A stored result comes without a ticket. `ended` sends a host on to the next battle.
    const uint64_t now = std::max({ticket, hub_.node.world().wall_ms(), host->since});
    const Code code = since_of(request_, now) < host->since ? Code::displaced : Code::ended;
    throw Refusal(code, explain(code));
  }
  if (find_codec(battle.spec.media) == nullptr) {
    throw Refusal(Code::unavailable, "this edge does not have the battle's codec");
  }
  source_.host = host - battle.hosts.data();
  source_.feed.ticket = ticket;
  source_.feed.since = since_of(request_, ticket);
  media_ = battle.spec.media;
  state_ = State::opening;
  resend();
}

void HostSession::check(const Bytes& chunk) {
  const Time now = hub_.node.now();
  const Duration price = media_.segment() / 2;
  if (paid_until_ > now + kBurstChunks * price) {
    throw Refusal(Code::rate_limited, "send one chunk for each segment duration");
  }
  paid_until_ = std::max(paid_until_, now) + price;
  find_codec(media_)->check_chunk(media_, source_.host, chunk.view());
}

void HostSession::forward(protocol::Chunk chunk) {
  try {
    check(chunk.chunk);
  } catch (const Refusal& refusal) {
    ++hub_.chunks_refused;
    return say(protocol::ChunkAnswer{chunk.number, refusal.code(), refusal.what()});
  }
  if (unsaved_.size() == kMaxUnsaved) supersede(unsaved_.begin());
  unsaved_.push_back({chunk.number, ++last_sequence_, std::move(chunk.chunk)});
  // Chunks would pile up on a link that is stuck, and the newest would then wait behind those.
  if (!unanswered()) send_chunks();
}

void HostSession::on_quiet() {
  if (socket_.unsent() > kMaxUnreadBytes) return end(Code::overloaded, "the host does not read its answers");
  if (asked_ != kNever) await_answer();
  if (unanswered() || hub_.dry()) return quiet_.set_in(kHoldSlack);
  say(protocol::Hold{});
}

}  // namespace duelcast::stage
