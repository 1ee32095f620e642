#include "ingest/whip/publishers.h"

#include "ingest/ports/queued_pipe.h"

namespace duelcast::ingest::whip {
namespace {

constexpr Duration kLookEvery = 100ms;

}  // namespace

// Joins one line to a sender's pipe, and to the callers who stand in for her in her battles' calls.
class Publishers::Publisher final : public std::enable_shared_from_this<Publisher>, call::Line::Listener {
 public:
  // Throws Refusal.
  Publisher(Publishers& owner, NodeId edge, const call::Publish& publish, Grant own_grant)
      : secret(call::new_secret(owner.node_)),
        grant(std::move(own_grant)),
        owner_(owner),
        edge_(edge),
        request_(publish.request),
        line_(owner.open_line_(publish.offer, *this)) {}

  bool has_ended() const { return has_ended_; }

  void end(const Error& why) {
    if (std::exchange(has_ended_, true)) return;
    answer({.error = why});
    pipe_->finish(why);
    leave_calls_but({});
  }

  // She has a stand-in in each battle in which this device is on air.
  void look_after() {
    if (*is_closed_) end({Code::ended, "her sender has ended"});
    if (has_ended_) return;
    const std::vector<BattleId> battles = owner_.senders_.battles_of(source_);
    leave_calls_but(battles);
    for (const BattleId& battle : battles) {
      if (stand_ins_.contains(battle)) continue;
      const auto tap = [weak = weak_from_this()](const std::string& /*offer*/, Listener& listener) {
        return std::make_unique<Tap>(weak, listener);
      };
      stand_ins_[battle] = owner_.switchboard_.add_stand_in(grant, battle, tap);
    }
  }

  const call::Secret secret;
  const Grant grant;

 private:
  // A stand-in's line. It receives nothing.
  class Tap final : public call::Line {
   public:
    Tap(std::weak_ptr<Publisher> publisher, Listener& caller) : publisher_(std::move(publisher)) {
      if (const auto alive = publisher_.lock()) alive->tapped_.push_back({&caller, alive_});
    }

    void play(uint8_t /*slot*/, uint32_t /*run*/, const call::Packet& /*packet*/) override {}
    void tell(const call::Wish& wish) override {
      if (const auto alive = publisher_.lock()) alive->line_->tell(wish);
    }

   private:
    std::weak_ptr<Publisher> publisher_;
    std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  };
  struct Tapped {
    Listener* caller = nullptr;
    std::weak_ptr<bool> alive{};
    bool is_connected = false;
  };

  void on_answered(const call::Line::Terms& terms) override {
    if (is_answered()) return;
    try {
      std::unique_ptr<ChunkSource> source = owner_.make_source_(pipe_);
      source_ = source.get();
      owner_.senders_.take(grant, SenderProtocol::whip, std::move(source));
      answer({.secret = secret, .sdp = terms.sdp});
    } catch (const Refusal& refusal) {
      end(refusal.error());
    }
  }

  void on_stream(std::string_view bytes, bool follows_loss) override {
    bytes.empty() ? pipe_->note_answer() : pipe_->write(bytes, follows_loss);
  }

  void on_packet(const call::Packet& packet) override {
    for (Tapped& tapped : tapped_) {
      if (tapped.alive.expired() || std::exchange(tapped.is_connected, true)) continue;
      tapped.caller->on_answered({.sends = true});
      tapped.caller->on_connected();
    }
    const Time due = clock_.take(packet, owner_.node_.now());
    for (const auto& [battle, stand_in] : stand_ins_) {
      if (call::Caller* caller = owner_.switchboard_.find(stand_in)) caller->say(packet, due);
    }
  }

  void on_connected() override {}
  void on_wish(uint8_t /*slot*/, const call::Wish& /*wish*/) override {}
  void on_ended(const Error& why) override { end(why); }

  bool is_answered() const { return edge_ == NodeId::none; }

  void answer(call::Answer answer) {
    answer.request = request_;
    if (!is_answered()) owner_.node_.send(std::exchange(edge_, NodeId::none), answer);
  }

  void leave_calls_but(const std::vector<BattleId>& battles) {
    std::erase_if(tapped_, [](const Tapped& tapped) { return tapped.alive.expired(); });
    std::erase_if(stand_ins_, [&](const auto& each) {
      call::Caller* caller = owner_.switchboard_.find(each.second);
      if (caller != nullptr && std::ranges::count(battles, each.first) > 0) return false;
      if (caller != nullptr) caller->end({Code::ended, "she is off the air"});
      return true;
    });
  }

  Publishers& owner_;
  NodeId edge_;
  const uint64_t request_;
  // A pipe may be closed from any thread.
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  std::shared_ptr<QueuedPipe> pipe_ =
      std::make_shared<QueuedPipe>([is_closed = is_closed_](const Error& /*why*/) { *is_closed = true; });
  // Its sender owns it, so it is only a name.
  const ChunkSource* source_ = nullptr;
  std::map<BattleId, call::Secret> stand_ins_;
  call::CaptureClock clock_{owner_.node_.now()};
  std::vector<Tapped> tapped_;
  bool has_ended_ = false;
  std::unique_ptr<call::Line> line_;
};

Publishers::Publishers(Node& node, Senders& senders, call::Switchboard& switchboard, call::OpenLine open_line,
                       MakeSource make_source)
    : Part(node),
      senders_(senders),
      switchboard_(switchboard),
      open_line_(std::move(open_line)),
      make_source_(std::move(make_source)) {
  node.on<call::Publish>([this](NodeId edge, const call::Publish& publish) { take(edge, publish); });
  node.on<call::Unpublish>([this](NodeId edge, const call::Unpublish& unpublish) { take(edge, unpublish); });
}

Publishers::~Publishers() = default;

void Publishers::take(NodeId edge, const call::Publish& publish) {
  try {
    if (!open_line_) throw Refusal(Code::unsupported, "no ingest node has a call_port");
    Grant grant = senders_.admit(publish.token);
    auto publisher = std::make_shared<Publisher>(*this, edge, publish, std::move(grant));
    publishers_.emplace(publisher->secret, publisher);
    look_.set_by(node_.now() + kLookEvery);
  } catch (const Refusal& refusal) {
    node_.send(edge, call::Answer{publish.request, refusal.error()});
  }
}

void Publishers::take(NodeId edge, const call::Unpublish& unpublish) {
  const auto found = publishers_.find(unpublish.secret);
  const bool is_there = found != publishers_.end();
  if (is_there) found->second->end({Code::ended, "the sender has left"});
  node_.send(edge, call::Answer{unpublish.request,
                                is_there ? Error{} : Error{Code::not_found, "the connection has ended"}});
}

void Publishers::look_after() {
  for (const auto& [secret, publisher] : publishers_) publisher->look_after();
  std::erase_if(publishers_, [](const auto& each) { return each.second->has_ended(); });
  if (!publishers_.empty()) look_.set_in(kLookEvery);
}

}  // namespace duelcast::ingest::whip
