#pragma once

#include <deque>
#include <list>
#include <string>

#include "simulation/runtime/event_loop.h"
#include "simulation/runtime/fabric.h"
#include "simulation/runtime/simulated_network.h"
#include "simulation/runtime/simulated_runtime.h"

namespace seamfs::simulation {

// One run of one process. To restart it, crash it, destroy its state machines, and add a new
// node with the same name.
class SimulatedNode {
 public:
  SimulatedNode(EventLoop& loop, Fabric& fabric, std::string name, Role role, ClockOptions clock)
      : loop_(loop),
        clock_(clock),
        runtime_(loop, clock),
        network_(fabric, runtime_, std::move(name), role) {}

  // Returns a further runtime and network of this process, as Transport::create_child() does.
  // It pauses and stops with this node, and its crash() stops only itself.
  SimulatedNode& add_child();

  SimulatedRuntime& get_runtime() { return runtime_; }
  SimulatedNetwork& get_network() { return network_; }
  [[nodiscard]] const std::string& get_name() const { return network_.get_name(); }
  [[nodiscard]] bool is_crashed() const { return runtime_.is_stopped(); }

  // As SIGSTOP and SIGCONT: timers and messages wait, the clock continues.
  void pause();
  void resume();
  // As SIGKILL: drops the node's events, resets its connections and refuses new ones.
  void crash() { stop(false); }
  // As crash(), but peers get no reset or refusal until a node of the same name is added.
  void lose_power() { stop(true); }

 private:
  friend class Simulation;

  void stop(bool is_power_loss);
  void stop_runtimes();

  EventLoop& loop_;
  ClockOptions clock_;
  SimulatedRuntime runtime_;
  SimulatedNetwork network_;
  std::list<SimulatedNode> children_;
};

// A deterministic, single-threaded world of nodes. Declare it before the state machines that
// use it, so that it is destroyed after them.
//
//   Simulation simulation(seed);
//   SimulatedNode& node = simulation.add_node("server-0", Role::kServer);
//   Machine machine(node.get_runtime(), node.get_network());
//   node.get_runtime().run_exclusive([&] { machine.start(); });
//   ASSERT_TRUE(simulation.run_until([&] { return machine.is_ready(); }));
class Simulation : public EventLoop {
 public:
  explicit Simulation(uint64_t seed = 1, NetworkOptions options = {})
      : EventLoop(seed), fabric_(*this, options) {}
  ~Simulation();

  // The node lives as long as the simulation.
  SimulatedNode& add_node(std::string name, Role role, ClockOptions clock = {}) {
    return nodes_.emplace_back(*this, fabric_, std::move(name), role, clock);
  }
  Fabric& get_fabric() { return fabric_; }

 private:
  Fabric fabric_;
  std::deque<SimulatedNode> nodes_;
};

}  // namespace seamfs::simulation
