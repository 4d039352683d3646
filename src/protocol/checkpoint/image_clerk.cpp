#include "protocol/checkpoint/image_clerk.hpp"

namespace tidelock::protocol::checkpoint {

void ImageClerk::ask(const Name& name, ImageRequest request, Then then) {
  request.number = ++numbers_;
  request.term = post_.cataloguer_term();
  asked_[request.number] = {request.term, std::move(then)};
  post_.send(post_.cataloguer(request.term), name, request);
}

void ImageClerk::receive(const ImageReply& reply) {
  if (const auto asked = asked_.extract(reply.number)) asked.mapped().then(reply);
}

void ImageClerk::machines_changed(bool was_aside) {
  for (const auto& [number, asked] : std::map(asked_)) {
    if (was_aside || asked.term != post_.cataloguer_term()) receive({number, Outcome::kAbandoned});
  }
}

}  // namespace tidelock::protocol::checkpoint
