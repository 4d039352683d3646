// The texts that ranks have left with this engine, each about a subject.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "wire/canvass.hpp"

namespace tidelock::protocol::data {

class Marks {
 public:
  struct Mark {
    auto operator<=>(const Mark&) const = default;

    std::uint64_t subject = 0;
    std::string text;
    Rank author = 0;
    std::uint64_t number = 0;
  };

  void add(Mark mark) { all_.insert(std::move(mark)); }
  void remove(const Mark& mark) { all_.erase(mark); }

  // Has each text once, in the form of wire::Canvass.
  std::string list(std::uint64_t subject, const std::function<bool(Rank)>& is_live) const {
    std::string texts;
    auto next = all_.lower_bound({.subject = subject});
    const auto has_more = [&] { return next != all_.end() && next->subject == subject; };
    while (has_more()) {
      const std::string& text = next->text;
      bool any_live = false;
      for (; has_more() && next->text == text; ++next) any_live |= is_live(next->author);
      texts += any_live ? wire::Canvass::kOfLiveRank : wire::Canvass::kOfLostRank;
      texts.append(text).push_back('\0');
    }
    return texts;
  }

 private:
  std::set<Mark> all_;
};

}  // namespace tidelock::protocol::data
