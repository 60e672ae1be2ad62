"""The user's text and syntax, and the hooks that packages below `script.gating` use too."""
