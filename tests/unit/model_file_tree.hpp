// An ensemble's folder in memory, which knows what a power cut could leave of it.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <random>

#include "launch/ensemble/state_folder.hpp"

namespace tidelock::launch {

class ModelFileTree final : public FileTree {
 public:
  // Each unsynced change to a name may have happened or not, and unsynced text is cut anywhere.
  void cut_power(std::mt19937_64& random) { cut_power(*root_, random); }

  std::optional<std::string> read(const std::string& name) override {
    return text_of(name, Kind::kFile);
  }
  std::optional<std::string> read_link(const std::string& name) override {
    return text_of(name, Kind::kLink);
  }
  Strings list(const std::string& folder) override {
    begin();
    Strings names;
    if (const auto node = find(folder)) {
      for (const auto& [name, child] : node->children) names.push_back(name);
    }
    return names;
  }
  bool holds_data(const std::string& name) override {
    const auto does = [&](const std::string& each) { return holds_data(name + "/" + each); };
    return std::ranges::any_of(list(name), does) || (find(name) && !find(name)->text.empty());
  }
  void append(const std::string& name, std::string_view text) override {
    const auto node = make(name, Kind::kFile);
    node->text += text.substr(0, text.size() / 2);
    begin();
    node->text += text.substr(text.size() / 2);
  }
  void make_folder(const std::string& name) override { make(name, Kind::kFolder); }
  void make_link(const std::string& name, const std::string& target) override {
    const auto node = make(name, Kind::kLink);
    node->text = target;
    node->sync();
  }
  void rename(const std::string& from, const std::string& to) override {
    begin();
    const auto node = find(from);
    if (!node) throw protocol::disk::FileError(from, ENOENT);
    if (find(to) && !find(to)->children.empty()) throw protocol::disk::FileError(to, ENOTEMPTY);
    entry(to) = node;
    erase(from);
  }
  void remove(const std::string& name) override {
    begin();
    if (find(name)) erase(name);
  }
  void sync(const std::string& name) override {
    begin();
    if (const auto node = find(name)) node->sync();
  }
  void sync_all(const std::string& folder) override {
    for (const std::string& name : list(folder)) sync_all((folder + "/").append(name));
    sync(folder);
  }
  std::string path_of(const std::string& name) const override { return "/model/" + name; }

  // Before each operation but its own. It may throw, or use the tree.
  std::function<void()> on_operation;

 private:
  enum class Kind : std::uint8_t { kFolder, kFile, kLink };

  struct Node {
    Kind kind = Kind::kFolder;
    std::string text;
    std::size_t synced_size = 0;
    std::map<std::string, std::shared_ptr<Node>> children;
    std::map<std::string, std::shared_ptr<Node>> synced_children;

    void sync() {
      synced_size = text.size();
      synced_children = children;
    }
  };

  static void cut_power(Node& node, std::mt19937_64& random) {
    node.text.resize(node.synced_size + random() % (node.text.size() - node.synced_size + 1));
    auto left = node.synced_children;
    std::erase_if(left, [&](const auto& each) {
      return !node.children.contains(each.first) && random() % 2 == 0;
    });
    for (const auto& [name, child] : node.children) {
      if (random() % 2 == 0) left[name] = child;
    }
    node.children = left;
    node.sync();
    for (const auto& [name, child] : left) cut_power(*child, random);
  }

  void begin() {
    if (!on_operation || std::exchange(in_hook_, true)) return;
    const std::shared_ptr<void> restore(nullptr, [this](void*) { in_hook_ = false; });
    on_operation();
  }
  std::shared_ptr<Node> find(const Strings& parts) const {
    auto node = root_;
    for (const std::string& part : parts) {
      if (!node->children.contains(part)) return nullptr;
      node = node->children.at(part);
    }
    return node;
  }
  std::shared_ptr<Node> find(const std::string& name) const { return find(split(name, "/")); }
  std::pair<Node&, std::string> parent_of(const std::string& name) const {
    Strings parts = split(name, "/");
    const std::string last = parts.back();
    parts.pop_back();
    if (!find(parts)) throw protocol::disk::FileError(name, ENOENT);
    return {*find(parts), last};
  }
  std::shared_ptr<Node>& entry(const std::string& name) const {
    const auto [parent, last] = parent_of(name);
    return parent.children[last];
  }
  void erase(const std::string& name) const {
    const auto [parent, last] = parent_of(name);
    parent.children.erase(last);
  }
  std::shared_ptr<Node> make(const std::string& name, Kind kind) {
    begin();
    std::shared_ptr<Node>& node = entry(name);
    if (!node) node = std::make_shared<Node>(Node{kind});
    return node;
  }
  std::optional<std::string> text_of(const std::string& name, Kind kind) {
    begin();
    const auto node = find(name);
    return node && node->kind == kind ? std::optional(node->text) : std::nullopt;
  }

  std::shared_ptr<Node> root_ = std::make_shared<Node>();
  bool in_hook_ = false;
};

}  // namespace tidelock::launch
