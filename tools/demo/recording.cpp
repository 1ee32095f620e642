#include "demo/recording.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

namespace duelcast::tools {
namespace {

// An MP4 file of one track, in memory. FFmpeg reads all its boxes, and then seeks back to the frames.
class TrackReader {
 public:
  explicit TrackReader(std::string mp4) : mp4_(std::move(mp4)) {
    auto* buffer = static_cast<uint8_t*>(av_malloc(kBufferBytes));
    reader_ = av::own(avio_alloc_context(buffer, kBufferBytes, 0, this, read, nullptr, seek));
    if (buffer == nullptr) throw std::bad_alloc();
    AVFormatContext* format = av::own(avformat_alloc_context()).release();
    format->pb = reader_.get();
    av::check(avformat_open_input(&format, "", av_find_input_format("mp4"), nullptr), kReading);
    format_.reset(format);
    if (format->nb_streams != 1) throw Refusal(Code::malformed, "an init segment must have one track");
  }
  TrackReader(const TrackReader&) = delete;
  TrackReader& operator=(const TrackReader&) = delete;

  const AVStream& stream() const { return *format_->streams[0]; }

  // Null at the end.
  av::Ptr<AVPacket> next() {
    auto packet = av::own(av_packet_alloc());
    if (!av::got(av_read_frame(format_.get(), packet.get()), kReading)) {
      if (whole_ == avformat_index_get_entries_count(&stream())) return nullptr;
      throw Refusal(Code::malformed, "a segment lacks some of its frames");
    }
    if ((packet->flags & AV_PKT_FLAG_CORRUPT) != 0) av::check(AVERROR_INVALIDDATA, kReading);
    ++whole_;
    return packet;
  }

 private:
  static constexpr int kBufferBytes = 32 << 10;
  static constexpr std::string_view kReading = "read a segment";

  static int read(void* self, uint8_t* room, int size) {
    auto& track = *static_cast<TrackReader*>(self);
    if (track.place_ >= track.mp4_.size()) return AVERROR_EOF;
    const size_t count = track.mp4_.copy(reinterpret_cast<char*>(room), size, track.place_);
    track.place_ += count;
    return static_cast<int>(count);
  }

  // Told the size, FFmpeg counts every place from the start.
  static int64_t seek(void* self, int64_t place, int whence) {
    auto& track = *static_cast<TrackReader*>(self);
    if (whence == AVSEEK_SIZE) return std::ssize(track.mp4_);
    track.place_ = place;
    return place;
  }

  std::string mp4_;
  size_t place_ = 0;
  int whole_ = 0;
  av::Ptr<AVIOContext> reader_;
  av::Ptr<AVFormatContext> format_;
};

std::filesystem::path link_to(const OpenFile& file) {
  return fmt::format("/proc/self/fd/{}", file.descriptor());
}

bool is_deleted(const OpenFile& file) {
  std::error_code unknown;
  return hard_link_count(link_to(file), unknown) == 0;
}

std::filesystem::path unused_name_beside(const std::filesystem::path& path) {
  for (int number = 1;; ++number) {
    std::filesystem::path name = path;
    name.replace_extension(fmt::format("saved-{}{}", number, path.extension().string()));
    if (!exists(name)) return name;
  }
}

}  // namespace

void Recording::Close::operator()(AVFormatContext* file) const {
  avio_closep(&file->pb);
  avformat_free_context(file);
}

Recording::Recording(const std::filesystem::path& path, Tracks inits)
    : path_(path), writing_("write " + path.string()), inits_(std::move(inits)) {
  av::silence_log();
  if (exists(path)) throw Refusal(Code::malformed, path.string() + " exists already");
  file_ = create(path, "frag_keyframe+empty_moov+default_base_moof");
  held_ = std::make_unique<OpenFile>(path, O_RDONLY);
}

Recording::File Recording::create(const std::filesystem::path& path, const char* flags) const {
  AVFormatContext* file = nullptr;
  const std::string url = "file:" + path.string();
  av::check(avformat_alloc_output_context2(&file, nullptr, "mp4", url.c_str()), writing_);
  File owned(file);
  for (const std::string& init : inits_) {
    const TrackReader track(init);
    AVStream* stream = avformat_new_stream(file, nullptr);
    av::check(avcodec_parameters_copy(stream->codecpar, track.stream().codecpar), writing_);
    stream->time_base = track.stream().time_base;
  }
  av_opt_set(file->priv_data, "movflags", flags, 0);
  file->flush_packets = 1;
  av::check(avio_open(&file->pb, url.c_str(), AVIO_FLAG_WRITE), writing_);
  av::check(avformat_write_header(file, nullptr), writing_);
  return owned;
}

// A segment spreads its frames over its own duration, such as 7 and 8 in turn, from which tools guess a wrong
// rate. So each frame moves to a free tick of the true rate. Gaps can crowd the ticks, so it returns
// false for a frame that would fall behind the next segment's first.
bool Recording::space_evenly(AVPacket& frame, const Media& media) const {
  const AVRational unit = file_->streams[0]->time_base;
  const AVRational period{1, media.fps};
  const int64_t first_free = last_time_[0] < 0 ? 0 : av_rescale_q(last_time_[0], unit, period) + 1;
  const int64_t tick = std::max(first_free, av_rescale_q_rnd(frame.dts, unit, period, AV_ROUND_DOWN));
  frame.pts = frame.dts = av_rescale_q(tick, period, unit);
  frame.duration = av_rescale_q(tick + 1, period, unit) - frame.dts;
  return tick <= av_rescale_q((length_ + media.segment()) / 1ms, {1, 1000}, period);
}

void Recording::add(const Tracks& fragments, const Media& media, Index index) {
  const Duration start = media.segment() * static_cast<int64_t>(index);
  for (size_t number = 0; number < fragments.size(); ++number) {
    TrackReader track(inits_[number] + fragments[number]);
    const AVRational unit = file_->streams[number]->time_base;
    const int64_t shift = av_rescale_q((length_ - start) / 1ms, {1, 1000}, unit);
    while (const auto packet = track.next()) {
      av_packet_rescale_ts(packet.get(), track.stream().time_base, unit);
      packet->pts += shift;
      packet->dts += shift;
      packet->stream_index = static_cast<int>(number);
      if (number == 0 && !space_evenly(*packet, media)) continue;
      // Frames of sound do not end with their segment, so two battles' can overlap.
      if (packet->dts <= last_time_[number]) continue;
      last_time_[number] = packet->dts;
      av::check(av_interleaved_write_frame(file_.get(), packet.get()), writing_);
    }
  }
  length_ += media.segment();
}

void Recording::close(AVFormatContext& file) const {
  av::check(av_write_trailer(&file), writing_);
  // Some file systems tell only now that the disk is full.
  av::check(avio_closep(&file.pb), writing_);
}

void Recording::copy_to(const std::filesystem::path& path) const {
  AVFormatContext* opened = nullptr;
  av::check(avformat_open_input(&opened, link_to(*held_).c_str(), av_find_input_format("mp4"), nullptr),
            writing_);
  const av::Ptr<AVFormatContext> fragments(opened);
  // Before it has any picture, since the recording may be private.
  const OpenFile made(path, O_WRONLY | O_CREAT);
  if (struct stat held{}; fstat(held_->descriptor(), &held) == 0) {
    const bool has_group = fchown(made.descriptor(), -1, held.st_gid) == 0;
    std::ignore = fchown(made.descriptor(), held.st_uid, -1);
    fchmod(made.descriptor(), S_IWUSR | (has_group ? held.st_mode : held.st_mode & ~S_IRWXG));
  }
  const File plain = create(path, "faststart");
  const auto packet = av::own(av_packet_alloc());
  while (av::got(av_read_frame(opened, packet.get()), writing_)) {
    const int number = packet->stream_index;
    av_packet_rescale_ts(packet.get(), opened->streams[number]->time_base, plain->streams[number]->time_base);
    av::check(av_interleaved_write_frame(plain.get(), packet.get()), writing_);
  }
  close(*plain);
  // Or a loss of power just after the rename could leave neither file.
  if (fsync(made.descriptor()) != 0) av::check(AVERROR(errno), writing_);
}

void Recording::end() {
  const File file = std::move(file_);
  if (!file) return;
  close(*file);
  is_only_copy_ = is_deleted(*held_);
}

void Recording::let_go_if_deleted() {
  if (!file_ && held_ && !is_only_copy_ && is_deleted(*held_)) held_.reset();
}

std::filesystem::path Recording::finish() {
  end();
  const std::filesystem::path link = link_to(*held_);
  const std::filesystem::path plain = fmt::format("{}.{}.part", read_symlink(link).string(), getpid());
  try {
    copy_to(plain);
    if (is_only_copy_) path_ = unused_name_beside(path_);
    rename(plain, is_only_copy_ ? path_ : canonical(link));
  } catch (const std::exception& error) {
    std::error_code ignored;
    remove(plain, ignored);
    if (is_only_copy_) throw;
    spdlog::warn("the recording has no index: {}", error.what());
  }
  return path_;
}

}  // namespace duelcast::tools
