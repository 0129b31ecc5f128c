"""Breadth-first search of a finite state space."""

from collections import deque


def find_violation(initial_state, list_steps, is_safe):
    """Returns the number of visited states, and the shortest trace to an unsafe one or None.

    `list_steps` yields the (label, successor) pairs of a state.
    """
    parents, queue = {initial_state: None}, deque([initial_state])
    while queue:
        state = queue.popleft()
        if not is_safe(state):
            trace = []
            while parents[state]:
                state, label = parents[state]
                trace.append(label)
            return len(parents), trace[::-1]
        for label, successor in list_steps(state):
            if successor not in parents:
                parents[successor] = (state, label)
                queue.append(successor)
    return len(parents), None
