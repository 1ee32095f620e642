// The binary formats: WebSocket frames, and the messages of clients and of nodes.
#include "runtime/log/messages.h"

#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>

#include "contracts/messages/delivery.h"
#include "contracts/messages/gifts.h"
#include "contracts/messages/stage.h"
#include "contracts/messages/tally.h"
#include "contracts/messages/vote_batch.h"
#include "contracts/protocol/frame.h"
#include "contracts/protocol/frame_reader.h"
#include "stage/member_messages.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

using namespace std::string_literals;

// Zeros decode as empty lists, and ones as lists of one item, all the way down.
template <class Message>
void fuzz_decoding() {
  SCOPED_TRACE(boost::core::demangle(typeid(Message).name()));
  std::vector<std::string> samples = {wire::encode(Message{})};
  samples.push_back(wire::encode(wire::decode<Message>(std::string(4096, 1))));
  fuzz(samples, 3000, [](const std::string& input) {
    const std::string encoded = wire::encode(wire::decode<Message>(input));
    EXPECT_EQ(wire::encode(wire::decode<Message>(Bytes(encoded))), encoded);
  });
}

template <class... Messages>
void fuzz_each() {
  (fuzz_decoding<Messages>(), ...);
}

TEST(Fuzz, ClientMessages) {
  using namespace protocol;
  fuzz_each<Segment, Goodbye, Join, Switch, CastVote, CastVotes, Joined, JoinRefused, Switched, VoteAnswers,
            RunEnded, NewToken, TokenAnswer, StartFeed, Chunk, FeedStarted, ChunkAnswer, BulkVotes,
            BulkAnswers>();
}

TEST(Fuzz, LogMessages) {
  using namespace raft;
  fuzz_each<Pulse, Append, SnapshotPart, AskEmpty, IsEmpty, CellNews>();
}

TEST(Fuzz, StageMessages) {
  using namespace stage;
  fuzz_each<ClientRequests, ClientReplies, CutRequests, CutReplies, FeedRequests, FeedReplies, StoredMarks,
            AskResults, ResultPage, AskRow, RowSent, AskStretch, StretchTold, LedgersHeld, AskGifts,
            GiftsSent, Cut>();
}

TEST(Fuzz, TallyMessages) {
  using namespace tally;
  fuzz_each<Votes, Answers, Watch, Recount, Counts, Confirm, Orders, Holdings>();
}

TEST(Fuzz, DeliveryMessages) {
  using namespace delivery;
  fuzz_each<Subscribe, Unsubscribe, Fetch, delivery::Ping, Pong, Lapsed, Via, Interested, Subscribed, Deliver,
            Refuse, Audit, Audited>();
}

TEST(Fuzz, VoteBatches) {
  BatchWriter writer;
  for (uint32_t vote = 0; vote < 6; ++vote) writer.add({{1, 1, 2}, vote / 2}, {{vote, 1}, 3, vote % 2});
  fuzz({std::string(writer.take().view())}, 20'000,
       [](const std::string& input) { EXPECT_LE(summarize(input).votes * 17, input.size()); });
}

// The messages, and then the refusal if there is one.
std::vector<std::string> read_frames(std::string bytes, size_t piece, FrameReader::From from, bool& refused) {
  constexpr size_t kLimit = 300;
  FrameReader reader(from);
  std::vector<std::string> events;
  try {
    for (size_t at = 0; at < bytes.size(); at += piece) {
      std::span<char> input(&bytes[at], std::min(piece, bytes.size() - at));
      while (const auto message = reader.next(input, kLimit)) {
        EXPECT_LE(message->payload.size(), kLimit);
        events.push_back(wire::encode(message->opcode, message->payload));
      }
    }
  } catch (const Refusal& refusal) {
    events.emplace_back(refusal.what());
    refused = true;
  }
  return events;
}

void fuzz_frames(FrameReader::From from, std::vector<std::string> samples) {
  fuzz(std::move(samples), 20'000, [from](const std::string& input) {
    bool refused = false;
    const auto whole = read_frames(input, input.size(), from, refused);
    for (const size_t piece : {1, 7}) EXPECT_EQ(read_frames(input, piece, from, refused), whole);
    if (refused) throw Refusal(Code::malformed, whole.back());
  });
}

TEST(Fuzz, FramesReadTheSameHoweverTheyAreCut) {
  const std::string filler(130, 'x');
  fuzz_frames(FrameReader::From::server, {"\x02\x02hi\x89\x01p\x00\x00\x80\x01!\x88\x00"s,
                                          "\x82\x7e\x00\x82"s + filler, "\x82\x7f\0\0\0\0\0\0\0\x01x"s});
  fuzz_frames(FrameReader::From::client,
              {"\x02\x82maskhi\x89\x81maskp\x80\x89maskninebytes"s, "\x82\xfe\x00\x82mask"s + filler});
}

}  // namespace
}  // namespace duelcast::test
