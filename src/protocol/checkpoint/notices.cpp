#include "protocol/checkpoint/notices.hpp"

#include "protocol/checkpoint/disk.hpp"

namespace tidelock::protocol::checkpoint {

void Notices::receive(StoreId from, const Name& name, const Notice& notice) {
  auto& [term, kept] = kept_[name];
  term = post_.term(name);
  kept.doubted = std::max(kept.doubted, notice.doubted);
  kept.reach = notice.reach;
  if (post_.disk != nullptr) {
    if (notice.gave_up != 0) post_.disk->gave_up = true;
    post_.disk->await_instead(kept.unwritten, notice.unwritten);
  }
  if (kept.doubted == 0 && !kept.unwritten) kept_.erase(name);
  if (notice.serial != 0) post_.send(from, name, Noticed{notice.serial});
}

void Notices::report(StoreId registrar, const Name& name) {
  if (const auto found = kept_.find(name); found != kept_.end())
    post_.send(registrar, name, NoticeHeld{found->second.notice});
}

void Notices::machines_changed() {
  for (auto& [name, kept] : kept_) {
    if (!kept.notice.unwritten) continue;
    const auto [term, registrar] = post_.layout.head(name);
    if (std::exchange(kept.term, term) != term) report(registrar, name);
  }
}

}  // namespace tidelock::protocol::checkpoint
