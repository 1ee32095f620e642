// What one sender can make a node or its children hold or do.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <boost/asio/io_context.hpp>
#include <future>

#include "ingest/child_limits.h"
#include "ingest/ports/queued_pipe.h"
#include "ingest/ports/srt_port.h"
#include "ingest/webrtc/octets.h"

namespace duelcast::ingest {
namespace {

using boost::asio::ip::udp;
using webrtc::append;

// Shakes hands with a port of its own. Gives the cause of a refusal, or "taken".
std::string dial_srt(uint32_t window, std::string filter) {
  std::promise<std::string> verdict;
  std::once_flag once;
  const auto decide = [&](const std::string& word) {
    std::call_once(once, [&] { verdict.set_value(word); });
  };
  const SrtPort port(
      udp::endpoint(boost::asio::ip::address_v4::loopback(), 0), [](std::string_view /*id*/) { return ""; },
      [&](const std::string& /*id*/, const std::shared_ptr<Pipe>& /*pipe*/) { decide("taken"); }, decide);
  boost::asio::io_context io;
  udp::socket socket(io);
  socket.connect({boost::asio::ip::address_v4::loopback(), port.port()});
  const auto send = [&](uint32_t version, uint32_t flags, uint32_t step, uint32_t cookie,
                        const std::string& more) {
    std::string packet = "\x80" + std::string(15, 0);
    for (const uint32_t word : {version, flags, 1000U, 1500U, window, step, 77U, cookie, 0U, 0U, 0U, 0U})
      append(packet, word, 4);
    socket.send(boost::asio::buffer(packet + more));
  };
  send(4, 2, 1, 0, "");
  std::string answer(1500, 0);
  socket.receive(boost::asio::buffer(answer));

  std::string extensions;
  for (const uint32_t word : {0x1'0003U, 0x1'0501U, 0xbfU, 0x78'0078U}) append(extensions, word, 4);
  filter.resize(webrtc::padded(filter.size()));
  for (size_t at = 0; at < filter.size(); at += 4) std::reverse(&filter[at], &filter[at + 4]);
  if (!filter.empty()) append(extensions, 0x7'0000 + filter.size() / 4, 4);
  send(5, 5, UINT32_MAX, webrtc::number_at(answer, 44, 4), extensions + filter);
  return verdict.get_future().get();
}

TEST(SrtHandshake, IsRefusedIfItAsksForHugeTables) {
  EXPECT_EQ(dial_srt(8192, ""), "taken");
  EXPECT_EQ(dial_srt(25'600, "fec,cols:10,rows:-5,layout:staircase"), "taken");
  EXPECT_THAT(dial_srt(8192, "fec,cols:10,rows:5000"), testing::HasSubstr("packet filter"));
  EXPECT_THAT(dial_srt(8192, "fec,cols: 5000x"), testing::HasSubstr("packet filter"));
  EXPECT_THAT(dial_srt(2'000'000, ""), testing::HasSubstr("flow window"));
}

TEST(QueuedPipe, ChargesAllBytesWhateverTheyHold) {
  QueuedPipe pipe([](const Error& /*why*/) {});
  std::string padding(1 << 20, 0);
  const auto carry = [&] {
    for (int megabytes = 0; megabytes < 500; ++megabytes) {
      pipe.write(padding);
      pipe.read(padding);
    }
  };
  EXPECT_THAT(carry, testing::ThrowsMessage<Refusal>(testing::HasSubstr("too heavy")));
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
[[noreturn]] void map_beyond_the_limit() {
  const auto maps = [](size_t bytes) {
    return mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
  };
  limit_memory(64 << 20);
  _exit(maps(48 << 20) && !maps(48 << 20) ? 0 : 1);
}

TEST(ChildLimitsDeathTest, BoundItsMemory) {
  EXPECT_EXIT(map_beyond_the_limit(), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace duelcast::ingest
