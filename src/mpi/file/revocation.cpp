#include "mpi/file/revocation.hpp"

#include <map>

#include "mpi/message/progress.hpp"
#include "mpi/port/revoked.hpp"

namespace tidelock::mpi::file {
namespace {

// One task for all files, since every batch of input runs it.
class Links final : message::Task {
 public:
  void add(ContextId parent, ContextId child) {
    if (port::revoked(parent)) return port::revoke_here(child);
    parents_[child] = parent;
    schedule();
  }

  void remove(ContextId child) {
    parents_.erase(child);
    if (parents_.empty()) unschedule();
  }

 private:
  void advance() override {
    if (std::exchange(news_seen_, message::news_count) == message::news_count) return;
    for (const auto& [child, parent] : parents_) {
      if (port::revoked(parent)) port::revoke_here(child);
    }
  }

  std::map<ContextId, ContextId> parents_;
  std::uint64_t news_seen_ = 0;
};

Links& links = *new Links;

}  // namespace

LinkedRevocation::LinkedRevocation(ContextId parent, ContextId child) : child_(child) {
  links.add(parent, child);
}

LinkedRevocation::~LinkedRevocation() { links.remove(child_); }

}  // namespace tidelock::mpi::file
