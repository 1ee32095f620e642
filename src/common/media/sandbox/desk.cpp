#include "common/media/sandbox/desk.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <atomic>

#include "base/error.h"

namespace duelcast::decoding {
namespace {

void check_fit(bool fits) {
  if (!fits) throw Refusal(Code::too_large, "the chunk does not fit its decoder");
}

}  // namespace

// Only the pages in use take memory. A second of 720p at 60 frames/s fits.
struct Desk::Memory {
  std::array<uint8_t, 96 << 20> pixels;
  std::atomic<size_t> message_size;
  std::array<char, 32 << 20> message;
};

Descriptor Desk::new_memory() {
  Descriptor memory(memfd_create("decoder", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), sizeof(Memory)) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot make a decoder's memory");
  return memory;
}

Desk::Desk(const Descriptor& memory, Descriptor socket) : socket_(std::move(socket)) {
  void* mapped = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (mapped == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map a decoder's memory");
  memory_.reset(static_cast<Memory*>(mapped), [](Memory* unused) { munmap(unused, sizeof(Memory)); });
}

void Desk::say(Word word) const {
  TEMP_FAILURE_RETRY(send(socket_.get(), &word, 1, MSG_NOSIGNAL | MSG_DONTWAIT));
}

Word Desk::hear() const {
  Word word = Word::gone;
  TEMP_FAILURE_RETRY(recv(socket_.get(), &word, 1, 0));
  return word;
}

bool Desk::has_word_within(Duration time) const {
  pollfd wanted{socket_.get(), POLLIN};
  return poll(&wanted, 1, static_cast<int>(time / 1ms)) > 0;
}

bool Desk::outlasts(const Descriptor& socket) const {
  pollfd ends[] = {{.fd = socket_.get()}, {.fd = socket.get()}};
  TEMP_FAILURE_RETRY(poll(ends, std::size(ends), -1));
  return ends[0].revents == 0;
}

void Desk::put_message(std::string_view message) const {
  check_fit(message.size() <= memory_->message.size());
  memory_->message_size = message.copy(memory_->message.data(), message.size());
}

std::string Desk::message() const {
  const size_t size = memory_->message_size;
  check_fit(size <= memory_->message.size());
  return {memory_->message.data(), size};
}

h264::Picture Desk::picture_at(size_t& offset, int width, int height) const {
  const size_t begin = offset;
  offset += size_t{3} * width * height / 2;
  check_fit(std::min(width, height) >= 16 && std::max(width, height) <= 2048 &&
            offset <= memory_->pixels.size());
  return h264::Picture::over({memory_, &memory_->pixels[begin]}, width, height);
}

}  // namespace duelcast::decoding
