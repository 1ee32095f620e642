#include "demo/recording.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/files.h"
#include "common/media/h264/cmaf.h"
#include "ingest/media/demuxer.h"

namespace duelcast::tools {
namespace {

class ARecording : public testing::Test {
 protected:
  static constexpr size_t kFrames = 8;

  ~ARecording() override { remove(path_); }

  std::string fragment(Index index, size_t frame_bytes, size_t frames = kFrames) const {
    const size_t unit = frame_bytes - 4;
    std::string frame{0, static_cast<char>(unit >> 16), static_cast<char>(unit >> 8),
                      static_cast<char>(unit)};
    frame.resize(frame_bytes, '\x65');
    return h264::cmaf_fragment(media_, index, encoding_, std::vector(frames, frame));
  }

  void add(const std::string& video) {
    recording_.add({video, ""}, media_, recording_.length() / media_.segment());
  }

  Media media_;
  h264::Encoding encoding_{.width = 288, .height = 512};
  std::filesystem::path path_ = testing::TempDir() + "recording-" + std::to_string(getpid()) + ".mp4";
  Recording recording_{path_, {h264::cmaf_init(encoding_), h264::cmaf_sound_init()}};
};

TEST_F(ARecording, HasEveryFrameOfSegmentsOfAnySize) {
  media_.fps = kFrames * 1000 / media_.segment_ms;
  std::vector<size_t> added;
  for (const size_t bytes : {100, 4'000, 5'000, 20'000, 200'000, 100}) {
    add(fragment(added.size() / kFrames, bytes));
    added.insert(added.end(), kFrames, bytes);
  }
  recording_.finish();

  std::vector<size_t> read;
  ingest::Demuxer file(path_.string());
  while (const auto packet = file.next()) read.push_back(packet->size);
  EXPECT_EQ(read, added);
}

// A fragmented file's start counts no frames.
TEST_F(ARecording, StatesItsLengthAndHasAnEvenFrameRate) {
  for (Index index = 1; index <= 40; ++index)
    recording_.add({fragment(index, 100, media_.frames_in(index)), ""}, media_, index);
  recording_.finish();

  ingest::Demuxer file(path_.string());
  EXPECT_EQ(file.format().streams[0]->nb_frames, 300);
  for (int64_t time = 0; const auto packet = file.next(); time += 90'000 / media_.fps)
    ASSERT_EQ(packet->pts, time);
}

TEST_F(ARecording, ThatWasMovedLeavesItsSuccessorAlone) {
  add(fragment(0, 100, 7));
  const std::filesystem::path moved = path_.string() + ".old";
  rename(path_, moved);
  replace_file(path_, "another");
  recording_.finish();

  EXPECT_EQ(read_whole_file(path_), "another");
  EXPECT_EQ(ingest::Demuxer(moved.string()).format().streams[0]->nb_frames, 7);
  remove(moved);
}

// A move to another disk deletes it too.
TEST_F(ARecording, ThatWasDeletedBeforeItsEndIsSavedUnderANewName) {
  remove(path_);
  replace_file(path_, "another");
  add(fragment(0, 100, 7));
  recording_.end();
  recording_.let_go_if_deleted();
  ASSERT_FALSE(recording_.is_gone());
  const std::filesystem::path saved = recording_.finish();

  EXPECT_EQ(read_whole_file(path_), "another");
  EXPECT_EQ(ingest::Demuxer(saved.string()).format().streams[0]->nb_frames, 7);
  remove(saved);
}

TEST_F(ARecording, KeepsItsMode) {
  using enum std::filesystem::perms;
  add(fragment(0, 100, 7));
  permissions(path_, owner_read | owner_write | group_write);
  recording_.finish();
  EXPECT_EQ(status(path_).permissions(), owner_read | owner_write | group_write);
}

TEST_F(ARecording, RefusesASegmentThatIsCutShort) {
  const std::string whole = fragment(0, 100);
  for (const size_t missing : {1, 100, 350})
    EXPECT_THROW(add(whole.substr(0, whole.size() - missing)), Refusal) << missing;
}

// A limit on the file's size stands in for a full disk.
TEST_F(ARecording, SaysThatItCannotBeWritten) {
  const auto fill = [&] {
    for (Index index = 0; index < 4; ++index) add(fragment(index, 20'000));
    recording_.finish();
  };
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{100'000, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const bool said = testing::Value(
      fill, testing::ThrowsMessage<Refusal>(testing::HasSubstr(path_.string() + ": File too large")));
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_TRUE(said);
}

}  // namespace
}  // namespace duelcast::tools
