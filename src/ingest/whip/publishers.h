#pragma once

#include "ingest/call/switchboard.h"
#include "ingest/media/pipe.h"
#include "ingest/node/senders.h"

namespace duelcast::ingest::whip {

// A node's feeds by WHIP (RFC 9725). Each is a sender like those of RTMP and SRT. While it is on air, its
// sound also goes into that battle's call, so she uploads only once.
class Publishers : public Part {
 public:
  // The pipe has MPEG-TS.
  using MakeSource = std::function<std::unique_ptr<ChunkSource>(std::shared_ptr<Pipe> pipe)>;

  // Without `open_line` it takes nobody.
  Publishers(Node& node, Senders& senders, call::Switchboard& switchboard, call::OpenLine open_line,
             MakeSource make_source);
  ~Publishers() override;

 private:
  class Publisher;

  void take(NodeId edge, const call::Publish& publish);
  void take(NodeId edge, const call::Unpublish& unpublish);
  void look_after();

  Senders& senders_;
  call::Switchboard& switchboard_;
  call::OpenLine open_line_;
  MakeSource make_source_;
  std::map<call::Secret, std::shared_ptr<Publisher>> publishers_;
  Timer look_{node_, [this] { look_after(); }};
};

}  // namespace duelcast::ingest::whip
