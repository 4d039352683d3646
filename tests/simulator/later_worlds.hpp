// Asks for the plan's worlds, runs their ranks, and checks the promises about them. That they do no
// harm to the first world is for the other checkers to see.
#pragma once

#include "simulator/later_rank.hpp"

namespace tidelock::simulator {

class LaterWorlds {
 public:
  explicit LaterWorlds(Simulation& simulation) : simulation_(simulation) {}

  void start();
  LaterRank& add_rank(Node& node, Rank rank, const WorldScript& script);
  LaterRank& rank(const Node& node, Rank rank);

  // From engines.
  void prepare(Node& node, WorldId id);
  void started(Node& node, WorldId id);
  void refused(const Node& node, std::uint64_t token);
  void dismiss(const Node& node, std::optional<WorldId> id);  // all, if none is named
  void ended(const Node& node, WorldId id, const protocol::Verdict& verdict);
  void job_ended(Node& node, const protocol::Verdict& verdict);

  // From ranks. News of a rank or a context must reach no other family.
  void check_concerns(const Node& node, Rank hearer, const wire::Record& record) const;
  void finalize_returned(const Node& node, Rank rank);

  // The node has been told of the next decision of the agreement. Returns whether it is the first.
  bool check_agreed(const Node& node, const std::string& text);
  // Meanwhile it may be told of any of those that others know, and then goes on from the latest.
  void set_catching_up(const Node* node) { catching_up_ = node; }
  bool is_catching_up(const Node& node) const { return catching_up_ == &node; }
  bool runs_on(MachineId machine) const;  // any rank
  bool has_finished(const Node& asker, Rank rank) const;
  // No fault has had any effect from then on, and every machine is in the job.
  bool is_calm(Time since) const;
  bool is_out(const Node& node) const;

 private:
  struct Wish {
    std::optional<Time> asked_at;
    bool answered = false;
    bool refused_for_good = false;
    std::vector<LaterRank*> ranks;  // as far as their machines have started them
    std::size_t size = 0;
  };
  // What machines have been told, in order.
  struct Decision {
    std::string text;
    std::vector<MachineId> knowers;
  };

  void ask(std::size_t index);
  WorldStart draw_start(const Node& node, std::size_t index);
  void check_slot_is_free(const Node& node, Rank rank) const;
  void check_status(const WorldScript& script, const Wish& wish, int status) const;
  // A token is one more than the place of its script in the plan.
  static std::size_t index_of(const Node& node, WorldId id);

  Simulation& simulation_;
  std::vector<Wish> wishes_;
  std::map<std::pair<MachineId, Rank>, LaterRank> ranks_;
  std::vector<Decision> decisions_;
  std::map<MachineId, std::size_t> decisions_known_;
  const Node* catching_up_ = nullptr;
};

}  // namespace tidelock::simulator
