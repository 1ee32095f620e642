#include "common/media/sandbox/desk.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <atomic>

#include "base/error.h"
#include "common/media/h264/picture_room.h"

namespace duelcast::decoding {
namespace {

void check_fit(bool fits) {
  if (!fits) throw Refusal(Code::too_large, "the chunk does not fit its decoder");
}

}  // namespace

// Only the pages in use take memory.
struct Desk::Memory {
  // An odd number of cache lines, so that the same place in two frames falls into different sets.
  static constexpr size_t kSlotBytes = h264::kPictureBytes + 17 * h264::kPictureAlignment;

  std::array<uint8_t, kSlots * kSlotBytes> slots;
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

bool Desk::outlasts(const Descriptor& other) const {
  pollfd ends[] = {{.fd = socket_.get()}, {other.get(), POLLIN}};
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

h264::Picture Desk::picture_at(const Placed& placed) const {
  check_fit(placed.slot < kSlots && std::min(placed.width, placed.height) >= 16 &&
            std::max(placed.width, placed.height) <= 2048);
  h264::Picture picture{.owner = memory_};
  for (size_t i = 0; i < picture.planes.size(); ++i) {
    const auto [offset, stride] = placed.planes[i];
    const int step = i == 0 ? 1 : 2;
    const int width = placed.width / step;
    const int height = placed.height / step;
    check_fit(width <= int{stride} && offset + size_t{stride} * height <= h264::kPictureBytes);
    picture.planes[i] = {slot(placed.slot) + offset, stride, width, height};
  }
  return picture;
}

uint8_t* Desk::slot(size_t number) const { return &memory_->slots[number * Memory::kSlotBytes]; }

std::optional<Placed> Desk::place_of(const h264::Picture& picture) const {
  const auto from_first =
      reinterpret_cast<uintptr_t>(picture.planes[0].data) - reinterpret_cast<uintptr_t>(slot(0));
  if (from_first >= memory_->slots.size()) return std::nullopt;
  Placed placed{static_cast<uint16_t>(from_first / Memory::kSlotBytes),
                static_cast<uint16_t>(picture.width()), static_cast<uint16_t>(picture.height())};
  for (size_t i = 0; i < placed.planes.size(); ++i) {
    placed.planes[i] = {static_cast<uint32_t>(picture.planes[i].data - slot(placed.slot)),
                        static_cast<uint16_t>(picture.planes[i].stride)};
  }
  return placed;
}

}  // namespace duelcast::decoding
