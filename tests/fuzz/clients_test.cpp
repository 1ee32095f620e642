// What the clients and the load generator read: an edge's HTTP answers, and the files of a run.
#include <gtest/gtest.h>

#include "base/files.h"
#include "check/packing.h"
#include "client/net/upgrade.h"
#include "fuzz/mutant_file.h"
#include "load/part_record.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

// The verdict, and the bytes left for the frames, when the answer comes in pieces of this size.
std::pair<std::optional<Code>, std::string> read_upgrade(std::string answer, size_t piece_bytes) {
  client::Upgrade upgrade(1);
  for (size_t at = 0; at < answer.size(); at += piece_bytes) {
    std::span piece = std::span(answer).subspan(at, std::min(piece_bytes, answer.size() - at));
    if (const std::optional<Error> verdict = upgrade.read(piece)) {
      if (verdict->code != Code::ok) return {verdict->code, ""};
      return {Code::ok, std::string(piece.data(), answer.data() + answer.size())};
    }
  }
  return {};
}

TEST(Fuzz, AnUpgradeIsAcceptedAlikeInAnyPieces) {
  const std::string accepted =
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: "
      "imPMlY5kbvkCe/fFUK4FQA+4KiA=\r\n\r\n\x82\x01\x02";
  const std::string refused =
      "HTTP/1.1 401 Unauthorized\r\nContent-Length: "
      "39\r\n\r\n{\"error\":\"unauthorized\",\"message\":\"no\"}";
  ASSERT_EQ(read_upgrade(accepted, 1),
            (std::pair<std::optional<Code>, std::string>(Code::ok, "\x82\x01\x02")));
  ASSERT_EQ(read_upgrade(refused, 1).first, Code::unauthorized);
  fuzz({accepted, refused}, 5000, [](const std::string& input) {
    const auto [verdict, rest] = read_upgrade(input, input.size());
    if (!verdict) throw Refusal(Code::timeout, "the answer never ended");
    for (const size_t piece_bytes : {1, 7}) {
      const auto [other, other_rest] = read_upgrade(input, piece_bytes);
      EXPECT_EQ(other == Code::ok, verdict == Code::ok);
      EXPECT_EQ(other_rest, rest);
    }
  });
}

TEST(Fuzz, NoErrorBodyReadsAsSuccess) {
  fuzz({R"({"error": "unknown_battle", "message": "there is none"})"}, 10'000, [](const std::string& input) {
    const Error error = client::http_error(404, input);
    EXPECT_NE(error.code, Code::ok);
    if (error.code == Code::unavailable) throw Refusal(error.code, "it names no code");
  });
}

TEST(Fuzz, LoadRecords) {
  load::PartRecord sample;
  sample.run.edge_names = {"edge0"};
  sample.run.nodes = {{Role::mixer, 2}};
  sample.notes.incidents = {{"lost", 3}};
  sample.record.battles[{}].indexes[0].copies.push_back({});
  sample.notes.lateness.add(5us);
  fuzz({load::PartRecord(sample).pack()}, 2000, [&](const std::string& input) {
    EXPECT_EQ(load::PartRecord::unpack(input).notes.incidents, sample.notes.incidents);
  });
  // The file's checksum keeps mutants from this part.
  fuzz({check::encode_record(sample.record)}, 10'000, [&](const std::string& input) {
    check::Record merged = sample.record;
    merged.merge(check::decode_record(input));
    EXPECT_TRUE(merged.battles.contains({}));
  });
}

TEST(Fuzz, FaultNotices) {
  const TempFolder folder;
  for (const load::Notice& notice : std::vector<load::Notice>{
           load::Start{5}, load::Fault{2s, {"mixer0"}, {{1, 2}}}, load::OutageChange{3s}}) {
    load::append_line(folder / "sample", load::line_of(notice));
  }
  fuzz({read_whole_file(folder / "sample")}, 5000, [&](const std::string& input) {
    EXPECT_LE(load::NoticeReader(file_with(input, folder)).read().size(),
              std::ranges::count(input, '\n') + 1);
  });
}

}  // namespace
}  // namespace duelcast::test
