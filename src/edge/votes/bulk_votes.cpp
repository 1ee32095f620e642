#include "edge/votes/bulk_votes.h"

#include "contracts/protocol/frame.h"

namespace duelcast {
namespace {

constexpr size_t kMaxBatchBytes = 1U << 20U;
constexpr Duration kHoldEvery = 1s;

// A list of fixed-size items, left where it lies.
template <class Item>
std::string_view take_list(wire::Reader& reader) {
  return reader.take(std::min<uint64_t>(reader.get<uint64_t>(), kMaxBatchBytes) * sizeof(Item));
}

// Reads one protocol::BulkVotes::Group after its battle. A batch over thousands of battles has a group for
// nearly every vote, so this allocates nothing.
void read_group(wire::Reader& reader, std::vector<Vote>& votes) {
  const std::string_view ids = take_list<VoteId>(reader);
  const std::string_view hosts = take_list<HostNumber>(reader);
  const std::string_view gifts = take_list<uint32_t>(reader);
  if (ids.size() != hosts.size() * sizeof(VoteId) || (!gifts.empty() && gifts.size() != hosts.size() * 4)) {
    throw Refusal(Code::malformed, "a group's vote IDs, hosts and gifts differ in number");
  }
  wire::Reader id_reader(ids);
  wire::Reader gift_reader(gifts);
  for (const char host : hosts) {
    votes.push_back({id_reader.get<VoteId>(), static_cast<HostNumber>(host),
                     gifts.empty() ? 0 : gift_reader.get<uint32_t>()});
  }
}

}  // namespace

class BulkVotes::Connection : public Session {
 public:
  Connection(BulkVotes& owner, Socket& socket)
      : owner_(owner), client_(std::make_shared<Client>(Client{socket})) {}

  void on_message(std::string_view message) override {
    if (wire::decode<uint8_t>(message) != protocol::BulkVotes::kType) {
      throw Refusal(Code::malformed, "this connection takes only BulkVotes messages");
    }
    // Closing would cut off the answers to earlier batches.
    if (owner_.draining_ && client_->open_batches == 0)
      throw Refusal(Code::draining, "this edge is stopping");
    owner_.take(client_, message.substr(1));
    if (!hold_.pending()) hold_.set_in(kHoldEvery);
  }

  size_t max_message_bytes() const override { return kMaxBatchBytes; }

 private:
  // It tells a slow edge from one that is gone.
  void hold() {
    if (client_->open_batches == 0) return;
    client_->socket.send(protocol::framed(protocol::Hold{}));
    hold_.set_in(kHoldEvery);
  }

  BulkVotes& owner_;
  std::shared_ptr<Client> client_;
  Timer hold_{owner_.node_, [this] { hold(); }};
};

BulkVotes::BulkVotes(Node& node, Voting& voting) : Part(node), voting_(voting) {
  node.metrics().gauge("bulk_batches", "Vote batches waiting for answers", [this] { return open_batches_; });
}

std::unique_ptr<Session> BulkVotes::open(Socket& socket) {
  return std::make_unique<Connection>(*this, socket);
}

void BulkVotes::take(const std::shared_ptr<Client>& client, std::string_view message) {
  wire::Reader reader(message);
  const auto number = reader.get<uint32_t>();
  votes_.clear();
  groups_.clear();
  for (auto left = reader.get<uint64_t>(); left > 0; --left) {
    const auto battle = reader.get<BattleId>();
    const size_t before = votes_.size();
    read_group(reader, votes_);
    if (votes_.size() > before) groups_.push_back({battle, votes_.size() - before});
  }

  if (draining_) {
    const std::vector<VoteAnswer> answers(votes_.size(), {Verdict::retry});
    return client->socket.send(protocol::framed(protocol::BulkAnswers{number, answers}));
  }
  ++open_batches_;
  ++client->open_batches;
  voting_.cast(groups_, votes_,
               [this, client = std::weak_ptr(client), number](std::span<const VoteAnswer> answers) {
                 --open_batches_;
                 if (const auto open = client.lock()) {
                   --open->open_batches;
                   open->socket.send(
                       protocol::framed(protocol::BulkAnswers{number, {answers.begin(), answers.end()}}));
                 }
               });
}

}  // namespace duelcast
